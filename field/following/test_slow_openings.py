"""A bank waits for a recovery's signatures for as long as they may still come."""

from concurrent.futures import ThreadPoolExecutor

from rigs.bank_programs import APPROVALS, Desk, checkpoint_of, image_of
from rigs.operators import planned
from rigs.service import LONG, require, within


def test_a_bank_that_lost_nothing_waits_for_a_replica_that_cannot_sign_yet(site):
    service = site.service(proxied=True, **APPROVALS)
    desk = Desk(service, site.dir / "desk")
    require(desk.pay("command") == "settled", "the first payment")
    follow = "follow", "--once", "--checkpoint", checkpoint_of(service)
    service.restore(image_of(service, site.dir / "backup"))
    require(within(LONG, lambda: planned(service, "--accept-loss")[0].ok), "no plan")
    _, plan = planned(service, "--accept-loss")
    service.slow_down(round_trip=0.2)
    with ThreadPoolExecutor() as pool:
        pool.submit(service.recover, "--approved", plan)
        # A replica writes this file some round trips before it opens, and again before it signs.
        require(within(LONG, (obstacle := service.node("replica3") / "chosen").exists), "no choice")
        obstacle.unlink()
        obstacle.mkdir()
        done = desk.run(*follow, timeout=10)
        obstacle.rmdir()
    assert not done.names("loss_accepted"), done
    assert desk.run(*follow).ok
    assert service.identity.read_text() in desk.identity.read_text()
