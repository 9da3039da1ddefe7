"""What a locked bucket still holds comes back, whatever was deleted or overwritten."""

import os

import pytest

from rigs.archives import pay_into_archive
from rigs.operators import CLEAN, code, copy_office, put_office_back
from rigs.seaweed import LockedBucket
from rigs.service import LONG, empty, expect, kedge, require

PLACE = "s3://locked/p"


def hide(bucket, method, folder):
    for key in bucket.listed("?list-type=2", "Key"):
        if key.startswith(folder):
            garbage = os.urandom(999 * (method == "PUT"))
            require(bucket.call(method, f"/{key}", garbage) is not None, f"{key} is unharmed")
    # There may be one run alone. A repeat of its upload can land after the kill, and bring it back.
    if method == "DELETE" and any(
        key.startswith(folder) for key in bucket.listed("?list-type=2", "Key")
    ):
        hide(bucket, method, folder)


@pytest.mark.parametrize(
    ("method", "folder"),
    [
        ("DELETE", "p/"),
        ("PUT", "p/"),
        ("DELETE", ("p/unsealed/", "p/unconfirmed/")),
        ("PUT", "p/ledger/"),
    ],
)
def test_the_runbook_brings_back_all_that_was_archived(site, monkeypatch, method, folder):
    bucket = LockedBucket(site, monkeypatch)
    service = site.service(archive=PLACE)
    pay_into_archive(service, 3400)
    service.stop()  # No upload is then left on its way.
    service.lose_keepers()
    for name in service.names:
        empty(service.data(name))
    version = bucket.listed("?prefix=ready&versions=", "VersionId")[0]
    require(bucket.call("DELETE", f"/ready?versionId={version}") is None, "nothing is locked")
    hide(bucket, method, folder)
    service.start()

    refused = service.recover_as_advised()
    expect(not refused.ok and refused.names("kedge archive restore"), "that advice", refused)
    command = "archive", "restore", "--archive", PLACE, "--identity", service.identity
    restored, again = kedge(*command), kedge(*command)
    expect(restored.json.get("restored") and not restored.json["unverified"], "all", restored.text)
    assert again.json["restored"] == 0
    expect((recovery := service.recover_as_advised()).ok, "a recovery", recovery)
    assert service.payments_from(1, LONG) == (service.paid, 200)
    assert service.balance() == service.paid


@pytest.mark.parametrize("method", ["DELETE", "PUT"])
def test_an_outdated_certificate_brings_back_its_successor_too(site, monkeypatch, method):
    bucket = LockedBucket(site, monkeypatch)
    service = site.service(archive=PLACE)
    pay_into_archive(service, 10)
    office = copy_office(service, "copy")
    require((recovery := service.recover()).ok, recovery)
    pay_into_archive(service, 1200)
    service.kill()
    service.lose_keepers()
    put_office_back(service, office)
    hide(bucket, method, "p/")
    site.add_spares(service, CLEAN)

    restored = kedge("archive", "restore", "--archive", PLACE, "--identity", service.identity)
    require(restored.ok, restored)
    refused = service.recover_as_advised()
    expect(code(refused) == "stale_identity", "stale_identity", refused)
