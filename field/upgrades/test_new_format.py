"""Format 5 begins once no listed replica or spare runs 0.5.0, and nothing holds it up for ever."""

from rigs.operators import APPROVALS, change
from rigs.service import KEEPERS, LONG, THREE, expect, release, require, within


def upgrade(service, *names):
    for name in names:
        service.stop(name)
        service.start(name)
        require(within(LONG, lambda name=name: service.is_current(name)), f"{name} stays closed")


def storage_format(service):
    service.pay(1)
    return service.status(service.leader()).get("storage_format")


def expect_format(service, number):
    found = within(LONG, lambda: storage_format(service) == number)
    expect(found, f"format {number}", storage_format(service))


def expect_to_wait(service):
    formats = {storage_format(service) for _ in range(20)}
    expect(formats == {4}, "format 4 meanwhile", formats)


def test_it_waits_for_a_spare_and_an_old_mirror_then_answers_nothing(site):
    with release("0.5.0"):
        service = site.service(names=(*THREE, "spare1", "mirror1"))
    upgrade(service, *THREE, *KEEPERS[:3])
    expect_to_wait(service)
    expect(service.opens(), "the spare and the mirror to keep up", service.alarms())

    upgrade(service, "spare1")
    expect_format(service, 5)
    service.pay(1)
    answer = service.call("mirror1", "/v1/accounts/B")
    expect(answer[0] != 200, "no answer from the old mirror", answer)
    upgrade(service, "mirror1")
    shown = within(LONG, lambda: service.call("mirror1", "/v1/accounts/B")[1].get("balance"))
    expect(shown == service.paid, service.paid, shown)


def test_operators_force_out_a_dead_replica_that_holds_it_up(site):
    with release("0.5.0"):
        service = site.service(names=(*THREE, "replica4"), **APPROVALS)
    upgrade(service, *THREE, *KEEPERS[:3])
    service.kill("replica4")
    expect_to_wait(service)
    change(service, "replica", "remove", "replica4", "--force", "--timeout", LONG)
    expect_format(service, 5)
