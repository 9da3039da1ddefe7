"""A caller learns the truth although its own key has just changed."""

import shutil

import pytest

from rigs.bank_programs import APPROVALS, Desk, go_back_to, image_of
from rigs.operators import approve, change, code
from rigs.service import LONG, kedge, require


@pytest.mark.parametrize("approvals", [{}, APPROVALS], ids=["alone", "approved"])
def test_a_bank_whose_new_key_was_lost_halts_at_the_loss(site, approvals):
    service = site.service(**approvals)
    operate = (lambda *words: change(service, *words)) if approvals else service.operate
    backup, key = image_of(service, site.dir / "backup"), service.new_key("next")
    operate("key", "add", "--bank", "bank", key)
    desks = {by: Desk(service, site.dir / by, caller="next") for by in ("command", "python")}
    require(all(desk.pay(by) == "settled" for by, desk in desks.items()), "no payment")
    assert service.ask("/v1/succession", caller="next")[0] == 200
    go_back_to(service, backup)

    assert [desk.pay(by) for by, desk in desks.items()] == ["loss_accepted"] * 2
    assert service.ask("/v1/succession", caller="next", seconds=LONG)[0] == 403
    identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    for desk in desks.values():
        assert code(desk.run("follow", "--once", "--accept", identity)) == "unknown_key"
    operate("key", "add", "--bank", "bank", key)
    assert [desk.pay(by) for by, desk in desks.items()] == ["settled"] * 2


def test_an_operator_on_a_slow_link_hears_that_its_own_key_was_replaced(site):
    """The key is refused from the commit on, while the reply waits for the replicas' signatures."""
    service = site.service(proxied=True, **APPROVALS)
    new, plan = service.office / "next", site.dir / "plan.json"
    for _ in range(2):
        service.new_key("next")
        words = "key", "rotate", service.office / "operator.pem", f"{new}.pem"
        service.slow_down()
        service.operate(*words, "--plan", plan)
        approve(service, plan)
        service.slow_down(round_trip=0.2)
        done = kedge(*words, "--approved", plan, "--dir", service.office, "--timeout", LONG)
        assert done.ok, done
        for kind in "pem", "key":
            shutil.move(f"{new}.{kind}", service.office / f"operator.{kind}")


def test_what_an_unlisted_key_is_told_of_a_loss_names_no_bank(site):
    service = site.service()
    before = service.status("replica1")["fingerprint"]
    (banks_key,) = service.ask("/v1/directory", caller="operator")[1]["banks"]["bank"]
    service.new_key("stranger")
    assert service.ask(f"/v1/succession?from={before}", caller="stranger")[0] == 403
    go_back_to(service, image_of(service, site.dir / "backup"))

    status, lineage = service.ask(f"/v1/succession?from={before}", caller="stranger")
    assert status == 200 and banks_key not in str(lineage) and "'bank'" not in str(lineage)
    for path in "/v1/succession", "/v1/recoveries", "/v1/checkpoint", "/v1/directory":
        assert service.ask(path, caller="stranger")[0] == 403
