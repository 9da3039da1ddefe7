"""A replica that has lost part of its log catches up while the others serve."""

from rigs.operators import FIVE, await_evidence, settle
from rigs.outages import WATCH, leader_first, lose_disks
from rigs.service import LONG, expect, open_segment, require, within


def expect_back(service, name, seconds):
    service.pay(1)
    is_back = within(seconds, lambda: service.is_current(name))
    expect(is_back, f"{name} to catch up", service.status(name).get("message"))


def test_an_emptied_replica_passes_over_a_damaged_neighbour(site):
    service = site.service(names=FIVE, proxied=True)
    service.pay(1010)
    await_evidence(service, *FIVE)
    service.pay(1)
    settle(service)
    _, emptied, damaged, *far = leader_first(service)
    for name in (*far, *service.keepers):
        service.links[name].delay = 0.05
    with open_segment(service.data(damaged)).open("r+b") as log:
        head = log.read(61)
        log.seek(60)
        log.write(bytes([head[60] ^ 1]))
    lose_disks(service, emptied)
    expect_back(service, emptied, LONG)


def test_a_replica_whose_opening_block_is_cut_short_catches_up(service):
    service.pay(100)
    require((recovery := service.recover()).ok, recovery)
    service.pay(1, "later")
    settle(service)
    service.kill("replica3")
    log = open_segment(service.data("replica3"))
    content = log.read_bytes()
    log.write_bytes(content[: content.index(b"later") // 4])
    service.start("replica3")
    expect_back(service, "replica3", WATCH)
