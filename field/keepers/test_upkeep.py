"""A keeper gives up no history that it has not itself seen to be safe."""

import shutil

from rigs.images import flip
from rigs.keepers import ALL
from rigs.service import LONG, require, sealed_ends, within


def test_a_keeper_drops_only_what_it_has_read_back_from_the_archive(site):
    archive = site.dir / "archive"
    service = site.service(names=ALL, snapshot_every=250, archive=archive, disk_budget="1kB")
    service.stop("keeper1")
    settings = service.node("keeper1") / "node.toml"
    settings.write_text(settings.read_text().replace(str(archive), str(site.dir / "unmounted")))
    service.start("keeper1")
    require(service.opens(LONG), "the keeper did not return")
    service.pay(2000)

    def has_dropped(name):
        own, archived = sealed_ends(service.data(name)), sealed_ends(archive)
        return len(archived) == 8 and own and min(own) > min(archived)

    assert within(LONG, lambda: all(has_dropped(name) for name in ALL if name != "keeper1"))
    assert within(LONG, lambda: sealed_ends(service.data("keeper1")) == sealed_ends(archive))
    assert not (site.dir / "unmounted").exists()

    require(service.opens(LONG), "a node lags")
    service.stop()
    shutil.rmtree(archive)
    state = service.offline("rehearse", service.data("keeper2"))
    assert state.ok and state.json["seqno"] >= service.seqno, state


def test_a_keeper_repairs_a_rotten_segment_from_the_others(site):
    service = site.service(names=ALL, snapshot_every=250)
    service.pay(1000)
    require(within(LONG, lambda: service.snapshot_seqno("keeper1") > 750), "no snapshot")
    service.stop("keeper1")
    segment = min(service.data("keeper1").glob("ledger/*.segment"))
    sound = segment.read_bytes()
    flip(segment, len(sound) // 3)
    (service.data("keeper1") / "verified").unlink(missing_ok=True)
    service.start("keeper1")
    assert within(LONG, lambda: segment.exists() and segment.read_bytes() == sound)
