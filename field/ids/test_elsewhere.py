"""Ids whose runs or payments must be read from the archive, or from keepers."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor

from rigs.ids import fill, mixed, places, request, segment_of, send, until_tidy
from rigs.service import LONG, THREE, empty, kedge, require, within

EACH = 40


def lose_the_segment_of(seqno, *folders):
    for folder in folders:
        segment_of(seqno, folder).unlink()


def recover_onto_empty_replicas(service):
    for name in THREE:
        empty(service.data(name))
    service.start()
    require((recovered := service.recover_as_advised()).ok, recovered)


def assert_only_its_ids_wait(service, sent, lost):
    assert {result["status"] for result in send(service, mixed(10))} == {"settled"}
    kept = list(sent)[:EACH]
    assert places(send(service, kept)) == {id: sent[id] for id in kept}
    status, reply = service.call(service.leader(), "/v1/payments", request([lost]))
    assert status == 503 and "has been used" in reply["error"]["message"]
    assert service.balance() == len(sent) + 10


def test_a_recovery_takes_runs_from_the_archive_and_so_outlives_a_lost_segment(site):
    archive = site.dir / "archive"
    service = site.service(snapshot_every=EACH, archive=archive)
    sent = fill(service, 12, EACH)
    until_tidy(service, runs=5)
    sent |= fill(service, 2, EACH)
    require(within(LONG, lambda: list(archive.glob("ids/*.run"))), "no run is archived")
    require(service.opens(LONG) and within(LONG, service.is_archived), "the archive lags")
    service.kill()
    lost = list(sent)[2 * EACH]
    lose_the_segment_of(sent[lost][0], archive)
    service.lose_keepers()
    recover_onto_empty_replicas(service)
    assert_only_its_ids_wait(service, sent, lost)


def test_keepers_alone_know_every_id_although_they_lack_a_segment(site):
    service = site.service(snapshot_every=EACH)
    sent = fill(service, 12, EACH)
    until_tidy(service, runs=5)
    sent |= fill(service, 2, EACH)
    until_tidy(service, runs=7)
    service.kill()
    lost = list(sent)[2 * EACH]
    lose_the_segment_of(sent[lost][0], *map(service.data, service.keepers))
    recover_onto_empty_replicas(service)
    assert_only_its_ids_wait(service, sent, lost)


def test_a_backup_alone_knows_every_id_although_it_lacks_a_segment(site):
    service, backup, sent = site.service(snapshot_every=EACH), site.dir / "backup", {}
    data = service.data("replica1")
    for segments, runs in (3, 3), (9, 5), (2, 7):
        sent |= fill(service, segments, EACH)
        until_tidy(service, runs)
        assert (done := kedge("backup", "--data", data, "--to", backup)).ok, done
        assert len(list(backup.glob("ids/*.run"))) == runs
    lost = list(sent)[2 * EACH]
    lose_the_segment_of(sent[lost][0], backup)
    service.restore(backup)
    require((recovered := service.recover_as_advised()).ok, recovered)
    assert_only_its_ids_wait(service, sent, lost)


class Stalling(dict):
    """A bucket's objects, one of which is not given until the test says so."""

    def __init__(self):
        self.name, self.released = None, threading.Event()

    def get(self, name):
        if name == self.name:
            self.released.wait()
        return super().get(name)


def test_a_repeat_that_waits_for_the_archive_holds_up_no_other_payment(site, bucket):
    bucket.objects = objects = Stalling()
    service = site.service(snapshot_every=EACH, archive="s3://b/k", disk_budget="1B")
    sent = fill(service, 10, EACH)
    old = list(sent)[EACH]

    def archived():
        spans = (re.search(r"ledger/(\d+)-(\d+)-.*\.segment$", name) for name in list(objects))
        return next((it for it in spans if it and int(it[1]) <= sent[old][0] <= int(it[2])), None)

    require(segment := within(LONG, archived), "the segment is not archived")

    def is_dropped():
        fill(service, 1, EACH)
        return not any((service.data(name) / segment[0]).exists() for name in service.names)

    require(within(LONG, is_dropped), "the nodes keep the segment")
    service.stop()
    objects.name = segment.string
    service.start()
    require(within(LONG, lambda: send(service, mixed(2))), "no payment is taken")

    def repeat():
        """It gives up only after the release, however slowly the other payments go."""
        while not objects.released.is_set():
            if service.ask("/v1/payments", request([old]), seconds=1)[0] == 200:
                break
        return send(service, [old])

    with ThreadPoolExecutor(8) as pool:
        try:
            repeats = [pool.submit(repeat) for _ in range(8)]
            for _ in range(100):
                send(service, mixed(2))
            assert not any(repeat.done() for repeat in repeats)
        finally:
            objects.released.set()
        assert all(places(repeat.result()) == {old: sent[old]} for repeat in repeats)
