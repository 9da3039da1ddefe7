"""History that an earlier release wrote."""

import pytest

from rigs.operators import await_evidence
from rigs.service import release, sealed_ends, within
from rigs.upgrading import upgrade


@pytest.mark.parametrize("version", ["0.1.0", "0.2.0"])
def test_a_lost_old_segment_hides_only_its_own_transactions(site, version):
    """It holds seqno 1,024, so the proof of every earlier one passes through it."""
    archive = site.dir / "store"
    archive.mkdir()
    with release(version):
        service = site.service(snapshot_every=250, archive=archive)
        service.pay(2500)
        assert service.opens(60)
        # 0.1.0 leaves no marker, so an archive that is still empty would rightly be refused.
        assert within(60, lambda: sealed_ends(archive))
    upgrade(service)
    service.pay(1000)

    def seqnos(name):
        first, last = sorted(map(int, name.split("-")[:2]))
        return range(first, last + 1)

    def has_ranges():
        names = [path.name for path in archive.glob("ranges/[0-9]*")]
        return any(1024 in seqnos(name) for name in names)

    assert within(90, has_ranges)
    await_evidence(service, *service.names)  # Without a snapshot they would need every segment.
    service.stop()
    for folder in [archive, *map(service.data, service.names)]:
        for segment in folder.glob("ledger/[0-9]*-[0-9]*-*.segment"):
            if "open" not in segment.name and 1024 in seqnos(segment.name):
                segment.unlink()
    service.start()

    def status_of(seqno, seconds):
        return service.ask(f"/v1/transactions/{seqno}", caller="operator", seconds=seconds)[0]

    assert [status_of(seqno, 60) for seqno in (1, 300, 700, 1500)] == [200] * 4
    assert status_of(1024, 0) != 200
