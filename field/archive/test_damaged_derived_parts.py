"""A segment whose entries prove is kept and copied, whatever else in it is damaged."""

import shutil

import pytest

from rigs import ids
from rigs.archives import archived_service, pay_into_archive
from rigs.disasters import lose_everything
from rigs.frames import replace, split
from rigs.service import LONG, empty, expect, kedge, require, within


def damage(file, how):
    frames, rest = split(content := file.read_bytes())
    kind = b"C" if how == "rotten slice" else b"F"
    (place,) = (at for at, (tag, _) in enumerate(frames) if tag[2:3] == kind)
    start = sum(16 + len(body) for _, body in frames[:place])
    if how == "rotten slice":
        at = start + 16 + len(frames[place][1]) // 2
        file.write_bytes(content[:at] + bytes([content[at] ^ 1]) + content[at + 1 :])
    elif how == "zeroed end":
        file.write_bytes(content[:start].ljust(len(content), b"\0"))
    else:
        replace(file, frames[:place] + frames[place + 1 :], rest)


def reopened_from_a_damaged_archive(site, how):
    service, archive = archived_service(site, snapshot_every=200)
    sent = ids.fill(service, 6, 200)
    pay_into_archive(service, 1)
    service.stop()
    service.lose_keepers()
    for name in service.names:
        empty(service.data(name))
    damage(segment := sorted(archive.glob("ledger/*.segment"))[1], how)
    service.start()
    require((recovery := service.recover_as_advised()).ok, recovery)
    return service, segment, sent


@pytest.mark.parametrize("how", ["rotten slice", "zeroed end"])
def test_every_node_and_a_backup_take_the_only_copy(site, how):
    service, segment, sent = reopened_from_a_damaged_archive(site, how)

    def lacking():
        return [
            it for it in service.names if not (service.data(it) / "ledger" / segment.name).exists()
        ]

    expect(within(LONG, lambda: not lacking()), "a copy on every node", lacking())
    segment.unlink()
    expect(within(LONG, segment.exists), "the archive to get it back", service.alarms())
    backup, data = site.dir / "backup", service.data(service.names[0])

    def is_backed_up():
        return kedge("backup", "--data", data, "--to", backup).ok

    expect(within(LONG, is_backed_up), "a backup", kedge("backup", "--data", data, "--to", backup))
    assert (backup / "ledger" / segment.name).exists()

    def others_are_kept():
        wanted = {it.name for it in segment.parent.glob("*.segment")}
        return all(
            wanted <= {it.name for it in service.data(name).glob("ledger/*")}
            for name in service.keepers
        )

    require(within(LONG, others_are_kept), "the keepers lack other segments")
    service.await_keepers()
    service.kill(*service.replicas)
    shutil.rmtree(segment.parent.parent)
    lose_everything(service)
    expect((recovery := service.recover()).ok, "a recovery", recovery)
    assert service.payments_from(1, LONG) == (len(sent) + 1, 200)


@pytest.mark.parametrize("how", ["list cut out", "zeroed end"])
def test_a_lost_list_of_ids_is_made_again(site, how):
    service, _, sent = reopened_from_a_damaged_archive(site, how)
    status, reply = service.ask("/v1/payments", ids.request(["new"]), seconds=LONG)
    expect(status == 200, "a new id to pay", reply)
    assert ids.places(ids.send(service, list(sent)[:800])).items() <= sent.items()
