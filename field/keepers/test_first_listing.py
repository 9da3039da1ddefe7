"""A running service is given keepers, and other keepers."""

from rigs.disasters import approval_of, expect_nothing_lost, lose_everything
from rigs.keepers import heard, holders, paying
from rigs.operators import APPROVALS, approve, directory
from rigs.service import KEEPERS, LONG, SAMPLE, THREE, kedge, release, require, within
from rigs.upgrading import service_without_keepers


def test_a_sample_without_keepers_is_given_them_and_upgraded_while_a_bank_pays(site):
    plan, settings = site.dir / "plan.json", {"snapshot_every": 500, "sites_needed": 3}
    service = service_without_keepers(site, names=SAMPLE, **settings, **APPROVALS)
    service.pay(500, "early")
    add = "keeper", "add", *KEEPERS, "--dir", service.office

    def is_named():
        kedge(*add, "--approved", plan, "--timeout", 1)
        return directory(service).get("keepers")

    with paying(service, with_ids=False) as go_on:
        with release("0.5.0"):
            service.prepare(*KEEPERS)
            service.start(*KEEPERS[:4])
            require((planned := kedge(*add, "--dry-run", "--plan", plan)).ok, planned)
            approve(service, plan)
            require(within(LONG, is_named), "the keepers are not named")
            go_on()
            assert directory(service)["sites_needed"] == 3, "the sites stay until the keepers count"
            service.start(KEEPERS[4])
        assert within(LONG, lambda: heard(service).get("working") == list(KEEPERS))
        assert within(LONG, lambda: directory(service)["sites_needed"] == 1)

        for name in service.names:
            service.stop(name)
            service.start(name)
            is_back = within(LONG, lambda name=name: service.status(name).get("state") == "open")
            require(is_back, f"{name} did not return")
            go_on()
        service.kill(*(name for name, place in SAMPLE.items() if place in ("west", "south")))
        go_on()
    lose_everything(service)
    expect_nothing_lost(service, service.recover(*approval_of(service)))
    service.stop(*KEEPERS)
    assert holders(service, "early") == set(KEEPERS)


def test_a_restart_waits_for_none_of_the_first_keepers_that_have_left(site):
    service = site.service(names=(*THREE, *KEEPERS[:3]))
    service.prepare(*KEEPERS[3:])
    service.start(*KEEPERS[3:])
    service.operate("keeper", "add", *KEEPERS[3:], "--timeout", LONG)
    service.operate("keeper", "remove", *KEEPERS[:2], "--timeout", LONG)
    service.pay(1)
    service.kill()
    service.start(*THREE, *KEEPERS[2:])
    service.pay(1)
    assert service.balance() == 2
