"""What earlier releases stored, and its way back into service."""

from rigs.service import LONG, empty, expect, kedge, require

STATE = ("seqno", "epoch", "state_digest")


def state(command, data, identity, *flags):
    done = kedge(*command.split(), "--data", data, "--identity", identity, *flags)
    assert done.ok, done
    return [done.json.get(part) for part in STATE]


def take_the_last_resort(service, *flags):
    """Its nodes run this release, on whatever disks are left. It gets new keepers."""
    if not service.needs_last_resort:
        service.lose_keepers()
    if not service.keepers:
        service.add_empty_keepers()
    recovery = service.recover_as_advised(*flags)
    expect(len(recovery.json.get("new_keepers", [])) == 3, "three new keepers", recovery)
    return recovery


def expect_kept_whole(service):
    """It takes payments, and its keepers alone then bring back every one, old or new."""
    service.pay(300)
    service.kill(*service.replicas)
    for name in service.replicas:
        empty(service.data(name))
    service.start(*service.replicas)
    require((recovery := service.recover()).ok, recovery)
    expect(recovery.json["completeness"] == "keepers", "the keepers' word", recovery)
    found = service.balance(), service.payments_from(1, LONG)
    expect(found == (service.paid, (service.paid, 200)), f"{service.paid} payments", found)
