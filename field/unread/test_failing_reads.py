"""Each read fails in turn, in scenes in which only one source knows the bad news."""

import shutil
import subprocess
from signal import SIGCONT, SIGSTOP

import pytest

from rigs.archives import pay_into_archive
from rigs.failing_reads import FOR_GOOD, LATE, STALE, BucketReads, DiskReads
from rigs.identities import NEW, bring_back
from rigs.ids import fill, places, request, until_tidy
from rigs.images import files, flip, go_back, take_images
from rigs.operators import await_evidence, await_signed, code, loss_after
from rigs.service import LONG, THREE, empty, expect, kedge, program, require, sealed_ends, within

TRIALS = 8
# Seconds in which a newcomer starts, and a hand-over that it has agreed to ends.
WATCH = 3
UNREAD = ("archive_unread", "copy_unreadable", "io_error", "storage_failed")
ARCHIVES = pytest.mark.parametrize("kind", ["folder", "bucket"])


def watched_archive(site, kind):
    """Its address, and its reads."""
    if kind == "bucket":
        return "s3://b/p", BucketReads(site)
    (archive := site.dir / "archive").mkdir()
    return archive, DiskReads(site, archive)


def judge(outcomes, is_allowed):
    wrong = [f"{fault}: {got!r:.900}" for fault, got in outcomes if not is_allowed(fault, got)]
    expect(not wrong, "the same verdict or a refusal", "\n".join(wrong))


def is_harmless(fault):
    """Then not even a refusal is due."""
    return fault[0] in (LATE, STALE)


def offer(outcome):
    """The seqno from which the recovery would go on, or could if it is refused."""
    return loss_after(outcome) or outcome.json.get("error", {}).get("last")


def restorer(folder, image):
    """Gives what puts the folder back as it is now."""
    shutil.copytree(folder, image)

    def put_back():
        shutil.rmtree(folder)
        shutil.copytree(image, folder)

    return put_back


@ARCHIVES
def test_a_recovery_of_machines_that_only_the_archive_shows_to_be_rolled_back(site, kind):
    archive, reads = watched_archive(site, kind)
    service = site.service(archive=archive, snapshot_every=200)
    pay_into_archive(service, 10)
    service.kill()
    reads.remember()
    roll_back = restorer(service.office / "nodes", site.dir / "images")
    service.start()
    pay_into_archive(service, 450)
    service.kill()
    roll_back()
    service.lose_keepers()
    service.start(flags=["--hold"])

    sound, outcomes = reads.sweep(lambda: service.recover("--dry-run"), TRIALS)
    require((offer(sound) or 0) >= service.seqno, sound.text)

    def is_allowed(fault, got):
        is_refusal = not got.ok and offer(got) is None and not is_harmless(fault)
        return is_refusal or (code(got), offer(got)) == (code(sound), offer(sound))

    judge(outcomes, is_allowed)


def test_a_recovery_from_the_only_disk_that_has_the_last_payments(site):
    service = site.service(snapshot_every=200)
    service.pay(10)
    images = take_images(service, site.dir / "images")
    service.pay(450)
    await_evidence(service, "replica1")
    await_signed(service, "replica1")
    service.kill()
    empty(service.data("replica2"))
    empty(service.data("replica3"))
    shutil.copytree(images / "replica2", service.data("replica2"), dirs_exist_ok=True)
    service.lose_keepers()
    service.add_empty_keepers()
    service.kill(*service.keepers)
    put_back = restorer(service.office / "nodes", site.dir / "nodes")
    reads = DiskReads(site, service.data("replica1"))

    def start_and_look():
        put_back()
        service.start(flags=["--hold"])
        offered = service.recover("--dry-run")
        service.kill()
        return offered, sealed_ends(service.data("replica1"))

    (sound, sealed), outcomes = reads.sweep(start_and_look, TRIALS)
    require((offer(sound) or 0) >= service.seqno, sound.text)

    def is_allowed(fault, outcome):
        """Without that disk less may be offered, but not as if the disk had been read."""
        got, left = outcome
        is_named = got.names("replica1: ") or got.names("Input/output error")
        is_refusal = offer(got) is None or is_named
        is_same = offer(got) == offer(sound)
        return not got.ok and left >= sealed and (is_same or is_refusal)

    judge(outcomes, is_allowed)


@ARCHIVES
def test_a_start_of_lost_replicas_whose_end_only_the_archive_shows(site, kind):
    archive, reads = watched_archive(site, kind)
    service = site.service(archive=archive)
    pay_into_archive(service, 10)
    service.kill()
    reads.remember()
    service.lose_keepers()
    ended = shutil.copy(service.identity, site.dir / "ended.pem")
    service.prepare(*NEW)
    service.start(*NEW)
    require((done := service.recover_as_advised("--onto", ",".join(NEW))).ok, done)
    require(within(LONG, lambda: any("-ended-" in name for name in reads.names())), "no notice")
    service.kill(*NEW)
    service.lose_keepers()
    service.identity = ended
    put_back = restorer(service.office / "nodes", site.dir / "nodes")

    def has_stopped():
        """Whether they have heard of the end, or never can."""
        return any("has gone on as" in service.log(it) for it in THREE) or reads.keeps_failing()

    def start():
        put_back()
        bring_back(service, *THREE)
        ending = within(LONG, has_stopped)
        service.kill(*THREE, *service.keepers)
        return ending

    sound, outcomes = reads.sweep(start, TRIALS)
    require(sound is True, sound)
    judge(outcomes, lambda _, got: got is True)


@pytest.mark.parametrize("command", ["rehearse", "audit"])
@ARCHIVES
def test_a_drill_of_an_archive(site, kind, command):
    archive, reads = watched_archive(site, kind)
    service = site.service(archive=archive, snapshot_every=200)
    pay_into_archive(service, 10)
    reads.remember()
    pay_into_archive(service, 450)
    service.stop()
    words = (command, "--archive", archive, "--identity", service.identity)
    sound, outcomes = reads.sweep(lambda: kedge(*words), TRIALS, also=".snapshot")
    require(sound.ok and sound.json["seqno"] >= service.seqno, sound)

    def is_allowed(fault, got):
        if got.ok:
            return got.json["seqno"] == sound.json["seqno"]
        return code(got) in UNREAD and not got.names("remove") and not is_harmless(fault)

    judge(outcomes, is_allowed)


@pytest.mark.parametrize("command", ["rehearse", "audit"])
@pytest.mark.parametrize("harm", ["none", "rot", "a lost end"])
def test_a_drill_of_a_backup(site, harm, command):
    service, backup = site.service(snapshot_every=200), site.dir / "backup"
    service.pay(450)
    await_evidence(service, "replica1")
    await_signed(service, "replica1")
    service.stop()
    require(kedge("backup", "--data", service.data("replica1"), "--to", backup).ok, "no backup")
    first, *_, last = sorted(backup.glob("ledger/*.segment"))
    if harm == "rot":
        flip(first, first.stat().st_size // 2)
    if harm == "a lost end":
        last.unlink()

    def verdict(outcome):
        return outcome.ok and (outcome.json["seqno"], bool(outcome.json["warnings"]))

    reads = DiskReads(site, backup)
    sound, outcomes = reads.sweep(lambda: service.offline(command, backup), TRIALS, also="reach")
    require((sound.ok and not sound.json["warnings"]) == (harm == "none"), sound.text)

    def is_allowed(fault, got):
        is_refusal = not got.ok or (
            got.json["warnings"] and got.json["seqno"] == sound.json["seqno"]
        )
        return verdict(got) == verdict(sound) or (is_refusal and not is_harmless(fault))

    judge(outcomes, is_allowed)


@pytest.mark.parametrize("watched", ["backup", "office"])
@pytest.mark.parametrize("how", ["loss", "rollback"])
def test_a_refresh_of_the_only_copy_of_lost_payments(site, how, watched):
    service, backup = site.service(snapshot_every=200), site.dir / "backup"
    words = ("backup", "--data", service.data("replica1"), "--to", backup)
    service.pay(5)
    images, after = take_images(service, site.dir / "images"), service.seqno
    service.pay(240, "only-here")
    await_evidence(service, "replica1")
    require(service.opens(LONG) and kedge(*words).ok, "no backup")
    go_back(service, images, how)
    service.pay(700)
    await_evidence(service, "replica1")
    service.stop()
    put_back = restorer(backup, site.dir / "copy")
    only_here = {it for it in files(backup / "ledger").values() if b"only-here" in it}
    require(only_here and after, "no lost payments")

    def refresh():
        put_back()
        done = kedge(*words)
        return bool(not done.ok or done.json["warnings"]), only_here <= set(files(backup).values())

    sound, outcomes = DiskReads(site, site.dir / watched).sweep(refresh, TRIALS)
    require(sound == (True, True), sound)
    judge(outcomes, lambda _, got: got == sound)


def test_a_removal_of_the_only_replica_that_has_a_segment(site):
    (archive := site.dir / "archive").mkdir()
    reads = DiskReads(site, site.dir / "office/nodes/replica2")
    service = site.service(archive=archive, names=["replica1"], snapshot_every=250)
    pay_into_archive(service, 1000)
    segment = sorted(service.data("replica1").glob("ledger/*.segment"))[1]
    # A folder in its place keeps the archive and the newcomer from storing it.
    service.prepare("replica2")
    service.signal(SIGSTOP, "replica1")
    (archive / "ledger" / segment.name).unlink()
    for folder in archive, service.data("replica2"):
        (folder / "ledger" / segment.name).mkdir(parents=True)
    service.signal(SIGCONT, "replica1")
    service.start("replica2")
    words = ("replica", "replace", "replica1", "replica2", "--dir", service.office)
    replacing = subprocess.Popen([program(), *words, "--timeout", "600"], stdout=subprocess.DEVNULL)
    site.callback(lambda: (replacing.kill(), replacing.wait()))
    require(within(LONG, lambda: "replica2" in service.status("replica2").get("voters", [])), "add")

    def restart_the_newcomer():
        """Gives whether the command has called the history handed over, and the segment stays."""
        service.kill("replica2")
        service.start("replica2")
        within(WATCH, lambda: replacing.poll() is not None)
        return replacing.poll() == 0, segment.is_file()

    sound, outcomes = reads.sweep(restart_the_newcomer, TRIALS, also=segment.name)
    require(sound == (False, True), sound)
    judge(outcomes, lambda _, got: got == sound)
    for folder in archive, service.data("replica2"):
        (folder / "ledger" / segment.name).rmdir()
    service.kill("replica2")
    service.start("replica2")
    assert replacing.wait(LONG) == 0


def test_a_look_up_of_ids(site):
    service = site.service(snapshot_every=40, names=["replica1"])
    sent = fill(service, 10, 40)
    until_tidy(service, runs=3)
    service.stop()
    put_back = restorer(service.office / "nodes", site.dir / "copy")
    sealed = sealed_ends(service.data("replica1"))
    reads = DiskReads(site, service.node("replica1"))

    def answer():
        if not service.is_running("replica1"):
            return "refused"
        status, reply = service.call("replica1", "/v1/payments", request(list(sent)))
        if status == 200:
            return "the same" if places(reply["results"]) == sent else "paid again"
        return status == 503 and reads.keeps_failing() and "refused"

    def start_and_repeat():
        put_back()
        service.start()
        got = within(LONG, answer)
        service.kill()
        return got, sealed_ends(service.data("replica1")) >= sealed

    def is_allowed(fault, got):
        return got == sound or (got == ("refused", True) and not is_harmless(fault))

    sound, outcomes = reads.sweep(start_and_repeat, TRIALS)
    require(sound == ("the same", True), sound)
    judge(outcomes, is_allowed)


def test_a_replica_that_cannot_read_the_service_key_says_so_and_stops(site):
    service = site.service(names=["replica1"])
    service.stop()
    (key,) = service.node("replica1").glob("service-*.key")
    DiskReads(site, service.node("replica1")).begin((FOR_GOOD, 0, f"open {key}"))
    service.start()
    expect(within(LONG, lambda: not service.is_running("replica1")), "a stop", "none")
    assert f"{key} cannot be read" in service.log("replica1")
