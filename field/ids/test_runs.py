"""A run that is damaged, missing or forged never lets an id pay twice, and is repaired."""

import shutil

import pytest

from rigs.ids import fill, mixed, places, request, send, standing, until_tidy, uuid7
from rigs.reads import lose_segment_of
from rigs.service import LONG, THREE, require, within

EACH = 40
ONE = ("replica1",)


def parts(data):
    """The files of each run but its header, which ends in a node's own seal."""
    files = {}
    for path in data.glob("ids/[0-9]*.[0-9]"):
        try:
            files[path.name] = path.read_bytes()
        except FileNotFoundError:
            continue
    return files


def blank_filters(data):
    for path in data.glob("ids/*.0"):
        path.write_bytes(bytes(64) + path.read_bytes()[64:])


def blank_buckets(data):
    for path in data.glob("ids/*.0"):
        path.write_bytes(path.read_bytes()[:-200] + bytes(200))


def delete(data):
    for path in list(data.glob("ids/[0-9]*")):
        path.unlink()


def swap(data):
    """Puts one run, sound and under this node's own seal, in every other's place."""
    for ending in ("run", "0"):
        *others, newest = sorted(data.glob(f"ids/*.{ending}"))
        for path in others:
            shutil.copy(newest, path)


def assert_all_repeat(service, sent):
    again = send(service, list(sent))
    assert places(again) == sent and all(result["repeated"] for result in again)


@pytest.mark.parametrize("names", [ONE, THREE], ids=["alone", "three"])
def test_harm_to_every_copy_of_every_run_pays_nothing_twice_and_is_repaired(site, names):
    service = site.service(snapshot_every=EACH, names=names)
    sent = fill(service, 10, EACH)
    until_tidy(service, runs=3)
    sound = parts(service.data("replica1"))
    for harm in (blank_filters, blank_buckets, delete, swap):
        for is_running in (True, False):
            if not is_running:
                service.stop()
            for name in service.names:
                harm(service.data(name))
            if not is_running:
                service.start()
            assert_all_repeat(service, sent)
            assert within(LONG, lambda: all(parts(service.data(it)) == sound for it in names))
            until_tidy(service, runs=3)
    assert service.balance() == len(sent)


def test_without_a_run_or_its_segment_only_newer_uuids_pay_and_with_the_run_any_new_id(site):
    service = site.service(snapshot_every=EACH, names=ONE)
    sent = fill(service, 10, EACH)
    until_tidy(service, runs=3)
    last = max(seqno for seqno, _ in sent.values())
    require(
        within(LONG, lambda: min(map(service.snapshot_seqno, service.names)) >= last), "none saved"
    )
    service.stop()
    old = list(sent)[2 * EACH : 2 * EACH + 2]
    segments = lose_segment_of(service, sent[old[0]][0])
    for name in service.names:
        (service.data(name) / "ids").rename(site.dir / name)

    def status(id):
        return service.call("replica1", "/v1/payments", request([id]))[0]

    service.start()
    assert send(service, [uuid7(ahead=1)])[0]["status"] == "settled"
    assert [status(id) for id in [*old, "new"]] == [503] * 3
    assert service.call("replica1", f"/v1/payments/{old[0]}")[0] == 503
    assert not standing(service, "replica1")["ready"]

    service.stop()
    shutil.copytree(site.dir / "replica1", service.data("replica1") / "ids", dirs_exist_ok=True)
    service.start()
    assert {result["status"] for result in send(service, mixed(10))} == {"settled"}
    assert [status(id) for id in old] == [503] * 2

    segment, content = next(iter(segments.items()))
    segment.write_bytes(content)
    assert_all_repeat(service, sent)
    assert service.balance() == len(sent) + 11
