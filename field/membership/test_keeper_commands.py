"""An operator gives a running service keepers and changes them, and the status follows."""

import json

from rigs.bank_programs import Desk
from rigs.service import KEEPERS, LONG, THREE, kedge, release, require, within
from rigs.upgrading import restart_in_this_release, service_without_keepers


def says(service, words):
    """Waits for a status with these words, and gives it."""

    def status():
        report = kedge("status", "--dir", service.office).json
        return words in report["verdict"] and report

    return within(LONG, status)


def approved(service, *words):
    plan, words = service.office / "plan.json", (*words, "--dir", service.office, "--timeout", LONG)
    plan.unlink(missing_ok=True)
    require((planned := kedge(*words, "--dry-run", "--plan", plan)).ok, planned)
    for key in (service.office / f"operators/operator{number}" for number in (1, 2)):
        require(kedge("approve", plan, "--cert", f"{key}.pem", "--key", f"{key}.key").ok, "approve")
    return kedge(*words, "--approved", plan)


def test_a_running_service_is_given_keepers_and_a_connected_bank_pins_them(site):
    service = service_without_keepers(site, operators_needed=2)
    desk = Desk(service, site.dir / "desk")
    bank = site.enter_context(desk.client())

    def pinned():
        bank.account("B")
        listed = json.loads((desk.dir / "service.pem.state").read_text())["keepers"]
        return tuple(keeper["name"] for keeper in listed["keepers"]) if listed else ()

    with release("0.5.0"):
        assert says(service, "It has no keepers") and not pinned()
        service.prepare(*KEEPERS[:4])
        service.start(*KEEPERS[:4])
        assert approved(service, "keeper", "add", *KEEPERS[:2]).names("at least 3")
        assert (done := approved(service, "keeper", "add", *KEEPERS[:3])).ok, done
    assert pinned() == KEEPERS[:3]
    restart_in_this_release(service)
    assert kedge("keeper", "add", "keeper4", "--dir", service.office, "--timeout", LONG).names(
        "must approve"
    )
    assert says(service, "A recovery is due: the certificate is older than the keepers")

    assert approved(service, "keeper", "remove", "keeper1").names("at least 3")
    assert (done := approved(service, "keeper", "add", "keeper4")).ok, done
    assert (done := approved(service, "keeper", "remove", "keeper1")).ok, done
    service.kill("keeper1", "keeper2")
    assert pinned() == KEEPERS[1:4]


def test_the_status_follows_each_keepers_failure_and_departure(site):
    service = site.service(names=(*THREE, *KEEPERS))
    assert says(service, "5 of 5 keepers work")
    service.kill("keeper4", "keeper5")
    assert says(service, "one more failure stops payments: 3 of 3 replicas work. 3 of 5 keepers")
    service.operate("keeper", "remove", "keeper4", "keeper5", "--timeout", LONG)
    assert says(service, "3 of 3 keepers work")
    service.kill("keeper2", "keeper3")
    assert not says(service, "1 of 3 keepers")["can_commit"]
