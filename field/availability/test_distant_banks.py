"""A link that is slow or long is not a dark one."""

import signal
from contextlib import closing, suppress

import pytest

from kedge import Unavailable
from rigs.bank_programs import APPROVALS, Desk, checkpoint_of, recover_approved
from rigs.link import open_link
from rigs.service import LONG, THREE, free_port, require, within

SPARES = ("spare1", "spare2", "spare3")
BOTH = ("command", "python")


@pytest.mark.parametrize("has_slept", [False, True])
def test_a_bank_that_reaches_the_living_replicas_follows_no_fork(isolated_site, has_slept):
    site = isolated_site
    service = site.service(names=THREE + SPARES, proxied=THREE, **APPROVALS)
    desks = {by: Desk(service, site.dir / by) for by in BOTH}
    for by, desk in desks.items():
        require(desk.pay(by) == "settled", "no payment")
    idle = Desk(service, site.dir / "idle")
    require(idle.run("accounts").ok, "no answer")
    kept = checkpoint_of(service)
    if has_slept:
        recover_approved(service)
    service.pay(1)
    require(service.opens(LONG), "the spares are not level")
    witness = Desk(service, site.dir / "witness", THREE)
    living = service.identity.read_text()
    apart = *THREE, *service.lose_keepers(but=service.keepers)
    site.network.cut(service.ports_of(*apart), service.ports_of(*SPARES))
    service.signal(signal.SIGSTOP, *apart)
    recover_approved(service, "--accept-loss")
    site.network.cut(service.ports_of(*apart), service.ports_of(*service.keepers))
    for name in THREE:
        service.links[name].delay = 0 if has_slept else 0.1
    service.signal(signal.SIGCONT, *apart)
    # The replicas may wake to an election. A bank that finds the successor meanwhile rightly halts.
    with site.network.out_of_clients_reach(service.ports_of(*SPARES, *service.keepers)):
        answer = witness.pay("command")
    require(answer == "settled", f"the old service does not commit: {answer}")

    for by, desk in desks.items():
        desk.urls = [f"https://127.0.0.1:{port}" for port in service.ports_of(*SPARES)]
        assert desk.pay(by) == "settled"
        assert desk.identity.read_text() == living
    service.kill(*apart)
    done = idle.run("follow", "--once", "--checkpoint", kept)
    require(done.ok, f"the successor was not one to follow: {done}")


def test_long_requests_and_replies_cross_a_slow_link(site):
    service = site.service(names=["replica1"], proxied=True, snapshot_every=100_000)
    desk, file = Desk(service, site.dir / "desk"), site.dir / "day.csv"
    desk.urls.append(f"https://127.0.0.1:{free_port()}")
    rows = (f"A,B,1,EUR,{row:0900}\n" for row in range(700))
    file.write_text("from,to,amount,currency,reference\n" + "".join(rows))
    service.slow_down(rate=125_000)
    assert desk.run("pay", "--file", file).ok
    assert len(desk.run("transactions", "--limit", 1000).json["transactions"]) == 700


def test_a_bank_on_the_far_side_of_the_world_can_pay(site):
    service = site.service(names=["replica1"], proxied=True)
    desk = Desk(service, site.dir / "desk")
    desk.urls.append(f"https://127.0.0.1:{free_port()}")
    service.slow_down(round_trip=0.6)
    assert [desk.pay(by) for by in BOTH] == ["settled"] * 2


@pytest.mark.parametrize("by", BOTH)
def test_a_bank_behind_a_balancer_leaves_a_replica_that_keeps_refusing(site, by):
    service = site.service()
    desk = Desk(service, site.dir / "desk")
    service.kill()
    service.start("replica1")
    require(within(LONG, lambda: service.status("replica1")), "it did not start")
    with closing(open_link(port := free_port(), service.ports["replica1"])) as balancer:
        desk.urls = [f"https://127.0.0.1:{port}"]
        # A node ends such a connection by itself only after 30 s.
        if by == "command":
            desk.run("accounts", timeout=15)
        else:
            with desk.client(patience=15) as bank, suppress(Unavailable):
                bank.account("B")
    assert balancer.connections > 1
