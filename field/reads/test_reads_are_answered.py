"""A read gets its answer, or a 503 that sends the bank to another replica."""

from concurrent.futures import ThreadPoolExecutor

from rigs.disks import hang_disks, use_faulty_disks
from rigs.outages import WATCH, leader_first
from rigs.service import expect, within


def test_a_replica_whose_disk_hangs_answers_or_refuses(site):
    def is_unanswered(path):
        return service.call(follower, path, timeout=WATCH)[0] == 0 and service.is_running(follower)

    use_faulty_disks(site)
    service = site.service(snapshot_every=100)
    service.pay(1)
    paths = ["/v1/checkpoint", "/v1/transactions", f"/v1/transactions/{service.seqno}"]
    hang_disks(service, follower := leader_first(service)[1])
    for _ in range(5):
        service.pay(50)
    within(WATCH, lambda: service.status(follower).get("alarms"))

    with ThreadPoolExecutor(len(paths)) as pool:
        unanswered = dict(zip(paths, pool.map(is_unanswered, paths), strict=True))
    expect(not any(unanswered.values()), "no read to go unanswered", unanswered)
