"""A machine that has never served obeys no operator's key that has been revoked."""

import shutil

import pytest

from rigs.keys import use_key
from rigs.operators import add_clean_machines, await_archive, copy_office
from rigs.service import LONG, expect, kedge, within

NEW = "spare7"


def obeys(service, operator):
    """Whether the new machine searches the archive for a thief with that key and the office."""
    words = [*service.recovery_words("--dry-run", "--onto", NEW)]
    folder = copy_office(service, f"thief-of-{operator}")
    for kind in ("pem", "key"):
        shutil.copy(folder / f"operators/{operator}.{kind}", folder / f"operator.{kind}")
    words[words.index("--config") + 1] = folder / "operator.toml"
    return kedge(*words).names("accept-loss-after")


@pytest.fixture
def service(site):
    service = site.service(operators=3, operators_needed=1, archive=site.dir / "archive")
    service.pay(1)
    await_archive(service)
    return service


@pytest.mark.parametrize("operator", ["operator1", "operator2"])
def test_a_key_that_is_revoked_while_the_machine_waits_stays_out_after_a_disaster(
    service, operator
):
    add_clean_machines(service, [NEW])
    stolen = service.office / f"operators/{operator}.pem"
    use_key(service, service.office / "operators/operator3")
    service.operate("key", "revoke", stolen)
    within(LONG, (service.data(NEW) / "revoked-operators").exists)
    service.kill()
    service.lose_keepers()
    service.start(NEW)
    expect(not obeys(service, operator), "a refusal", "a search")
    assert obeys(service, "operator3")


def test_a_machine_that_is_prepared_in_a_disaster_is_not_given_a_revoked_key(service):
    service.operate("key", "revoke", service.office / "operators/operator2.pem")
    service.kill()
    service.lose_keepers()
    add_clean_machines(service, [NEW])
    expect(not obeys(service, "operator2"), "a refusal", "a search")
    assert obeys(service, "operator3")


def test_no_machine_is_prepared_from_a_folder_whose_own_key_is_revoked(service):
    other = service.office / "operators/operator2"
    own = service.office / "operator.pem"
    service.operate("key", "revoke", own, "--cert", f"{other}.pem", "--key", f"{other}.key")
    with pytest.raises(RuntimeError, match="has been revoked"):
        service.prepare(NEW)
