"""A slow or long link, or a short pause, costs time and nothing else."""

import signal
import threading
import time

import pytest

from rigs.service import LONG, empty, expect, require, within


def test_emptied_replica_on_a_slow_link(site):
    """A slow link may cost time, but the replica must get there."""
    service = site.service(snapshot_every=200_000, proxied=True)
    service.pay(5000, reference="x" * 950)
    require(service.opens(), "the replicas are not all current")
    service.stop("replica3")
    size = sum(path.stat().st_size for path in service.data("replica3").glob("ledger/*"))
    empty(service.data("replica3"))
    service.slow_down(600_000)
    service.start("replica3")
    expect(
        within(45, lambda: service.is_current("replica3")),
        f"a ledger of {size / 1e6:.0f} MB to be fetched within 45 s at 600 kB/s",
        f"seqno {service.status('replica3').get('commit')} of {service.seqno} after "
        f"{sum(link.moved for link in service.links.values()) / 1e6:.0f} MB had moved",
    )


def test_lagging_replica_on_a_slow_link(site):
    """The leader's messages each take longer to arrive than any fixed limit would allow."""
    service = site.service(snapshot_every=200_000, proxied=True)
    lagging = next(name for name in service.replicas if name != service.leader())
    service.stop(lagging)
    service.pay(9000, reference="x" * 950)
    service.slow_down(600_000)
    service.start(lagging)
    assert within(90, lambda: service.is_current(lagging)), service.status(lagging)


@pytest.mark.parametrize("round_trip", [0.18, 0.3])
def test_replicas_far_apart_restart_elect_and_recover(site, round_trip):
    service = site.service(proxied=True)
    service.pay(500)
    service.stop()
    service.slow_down(round_trip=round_trip)
    service.start()
    assert service.opens(60), [service.status(name) for name in service.names]
    service.pay(500, seconds=15)
    leader = service.leader()
    service.stop(leader)
    assert service.try_to_pay(seconds=60)
    service.start(leader)
    assert service.opens(60)
    recovery = service.recover()
    assert recovery.ok, recovery
    assert service.try_to_pay(seconds=60)
    assert service.balance() == service.paid


def test_payments_flow_between_replicas_that_are_600_ms_apart(site):
    service = site.service(proxied=True, leader_timeout="1s")
    service.slow_down(round_trip=0.6)
    time.sleep(2)  # The answers that were on their way run out.
    expect(service.try_to_pay(seconds=LONG), "a payment", "none")
    leader = service.leader()
    service.kill(leader)
    expect(service.try_to_pay(seconds=LONG), "a payment under the next leader", "none")
    service.start(leader)
    expect(service.opens(LONG), "the old leader to rejoin", service.status(leader))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_replicas_that_are_too_far_apart_say_so(site, is_restarted):
    service = site.service(proxied=True)
    service.slow_down(round_trip=0.5)
    if is_restarted:
        service.kill()
        service.start()

    def says_so():
        said = (service.status(name).get("message") or "" for name in service.names)
        return any("a leader needs one within 350 ms" in message for message in said)

    expect(within(LONG, says_so), "the true reason", service.status("replica1").get("message"))
    service.slow_down()
    service.pay(1)
    assert within(LONG, lambda: not says_so())


def test_a_pause_of_the_followers_leaves_no_outcome_unknown(site):
    """The payment comes after the consensus library's lease has run out.

    Only an election may leave it in doubt. A resend must then pay it once, and the pause is tried
    again, so the test passes only on pauses that it has judged.
    """
    service, statuses = site.service(), []

    def newest_term():
        return max(service.status(name).get("term", 0) for name in service.replicas)

    for sequence in range(1, 13):
        leader = service.leader()
        term = service.status(leader)["term"]
        followers = [service.processes[name] for name in service.replicas if name != leader]

        def signal_all(number, followers=followers):
            for follower in followers:
                follower.send_signal(number)

        signal_all(signal.SIGSTOP)
        waking = threading.Timer(0.5, signal_all, [signal.SIGCONT])
        waking.start()
        time.sleep(0.4)
        before = service.paid
        payment = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
        request = {"channel": "paused", "sequence": sequence, "payments": [payment]}
        status, reply = service.call(leader, "/v1/payments", request, timeout=5)
        waking.join()
        if status == 504:
            assert newest_term() > term, reply
            assert service.ask("/v1/payments", request, seconds=15)[0] == 200
        service.paid = service.balance()
        assert (status, service.paid - before) in [(200, 1), (503, 0), (504, 1)], reply
        statuses.append(status)
        if status == 503 or statuses.count(200) == 3:
            return
    pytest.fail(f"nearly every pause cost an election: {statuses}")
