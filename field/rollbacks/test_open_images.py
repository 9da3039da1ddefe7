"""An old service that nothing tells of the new one: no node can know better, so these stay open."""

import shutil
import signal

from rigs.identities import NEW
from rigs.images import image
from rigs.outages import takes_payments
from rigs.service import LONG, THREE, expect, known_issue, require, within


@known_issue("an image of a whole machine from before a change of the voters reopens those voters")
def test_a_founders_whole_machine_that_is_put_back_stays_shut(site):
    service = site.service(names=THREE[:1])
    put_back = image(service, "replica1", service.node("replica1"))
    service.prepare(*THREE[1:])
    service.start(*THREE[1:])
    for name in THREE[1:]:
        service.operate("replica", "add", name)
    service.pay(100)
    service.kill(*THREE[1:])
    put_back()
    service.start("replica1")
    status, account = service.ask("/v1/accounts/B", seconds=LONG)
    expect(status != 200 or account["balance"] == 100, "no answer, or every payment", account)


@known_issue("an image of a lone site's whole machine undoes its fence if every site is needed")
def test_a_needed_lone_site_that_is_put_back_whole_keeps_its_fence(site):
    old_side, lone = THREE[:2], "replica3"
    service = site.service(names=dict(zip(THREE, "aab", strict=True)), sites_needed=2)
    service.pay(100)
    require(service.opens(LONG), "some node is behind")
    service.prepare(*NEW)
    service.start(*NEW)
    old = shutil.copy(service.identity, site.dir / "old.pem")
    put_back = image(service, lone, service.node(lone))
    service.signal(signal.SIGSTOP, *old_side)
    recovered = service.recover_as_advised("--onto", ",".join(NEW), "--sites-needed", 1)
    require(recovered.ok, f"no recovery: {recovered}")
    put_back()
    service.kill(*NEW)
    service.identity = old
    service.signal(signal.SIGCONT, *old_side)
    service.start(lone)
    paid = service.try_to_pay(seconds=LONG)
    expect(not paid, "no payment under the ended identity", f"seqno {service.seqno}")


@known_issue("replicas that a recovery took for lost go on paying while they hear nothing of it")
def test_replicas_that_were_only_cut_off_acknowledge_nothing(isolated_site):
    service, network = isolated_site.service(names=(*THREE, *NEW)), isolated_site.network
    service.pay(100)
    require(service.opens(LONG), "some node is behind")
    old = shutil.copy(service.identity, isolated_site.dir / "old.pem")
    # The replicas keep each other, and lose the spares and the operator.
    replicas, spares = service.ports_of(*THREE), service.ports_of(*NEW)
    network.cut(replicas, spares)
    network.block(replicas, callers=[0])
    require((done := service.recover_as_advised()).ok, done)
    service.kill(*NEW)
    network.heal()
    service.identity = old
    paid = within(LONG, lambda: any(takes_payments(service, name) for name in THREE))
    expect(not paid, "no payment under the ended identity", "a 200")
