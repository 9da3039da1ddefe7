"""A recovery goes by nothing in a stored log that nobody signed."""

import hashlib

import pytest

from rigs.alterations import (
    ALTERATIONS,
    Log,
    expect_all_kept,
    expect_unspoilt,
    in_second_segment,
    let_a_stranger_vote,
    lose_disks,
    newest_run,
    pay_to_a_known_tree,
)
from rigs.archives import pay_into_archive
from rigs.operators import (
    APPROVALS,
    FIVE,
    add_clean_machines,
    await_evidence,
    directory,
    planned,
    settle,
)
from rigs.service import LONG, THREE, expect, open_segment, require, within

OUTSIDER = hashlib.sha256(b"an outsider's key").digest()


@pytest.mark.parametrize("source", ["archive", "the last keeper"])
@pytest.mark.parametrize("forgery", ["an outsider", "one replica"])
def test_seats_are_those_of_the_directory(site, source, forgery):
    left = ["keeper1"] * (source != "archive")
    service, archive = in_second_segment(site, names=FIVE, **APPROVALS)
    before = directory(service)["replicas"]
    lose_disks(service)
    log = newest_run(archive)
    if left:
        log.file.unlink()
        log = Log(open_segment(service.data("keeper1")))
    *others, (name, url, _) = sorted(log.members.values())
    log.name_replicas([*others, (name, url, OUTSIDER)] if forgery == "an outsider" else others[:1])
    log.save()

    service.start(*FIVE[:4], *left)
    dry_run, plan = planned(service, "--accept-loss")
    require(dry_run.ok, dry_run)
    recovery = service.recover("--approved", plan)
    expect_all_kept(service, recovery)
    expect(directory(service)["replicas"] == before, before, directory(service)["replicas"])
    loss = recovery.json["completeness"]["loss_accepted"]
    expect(loss["of"] == len(FIVE), "a loss of five disks", loss)


@pytest.mark.parametrize("left", [0, 2])
def test_a_false_end_of_a_segment_costs_no_payment(site, left):
    """The replicas that are left lack the last payments."""
    service, archive = in_second_segment(site, names=FIVE)
    lagging, lost = FIVE[:left], FIVE[left:]
    for name in lagging:
        service.stop(name)
    service.pay(30)
    tree = pay_to_a_known_tree(service)
    settle(service, *lost)

    def is_archived():
        return all(service.status(name).get("unarchived") == 0 for name in lost)

    require(within(LONG, is_archived), "not archived")
    service.kill(*lost)
    service.lose_keepers()
    log = newest_run(archive)
    log.close_at(service.seqno, tree)
    log.save()

    for name in lagging:
        service.start(name)
    add_clean_machines(service)
    expect_all_kept(service, service.recover_as_advised())


@pytest.mark.parametrize("source", ["archive", "backup"])
@pytest.mark.parametrize("field", ALTERATIONS)
def test_an_altered_head_spoils_nothing(site, source, field):
    service, archive = in_second_segment(site)
    backup = service.back_up(site.dir / "backup") if source == "backup" else None
    lose_disks(service)
    log = newest_run(archive)
    if backup:
        log.file.unlink()
        log = Log(open_segment(backup))
    ALTERATIONS[field](log)
    log.save()
    if backup:
        backup.replace(service.data("replica1"))
    service.start()
    expect_all_kept(service, service.recover_as_advised())
    expect_unspoilt(service)
    formats = {file.read_bytes()[3] for file in archive.glob("ledger/*.segment")}
    own = service.status("replica1")["storage_format"]
    expect(formats == {own}, "only segments in the ledger's format", formats)


def test_a_copy_with_a_false_term_gives_way_to_a_true_one(site):
    service, archive = in_second_segment(site)
    lose_disks(service, keepers_left=["keeper1"])
    log = newest_run(archive)
    log.end_at(service.seqno)[7] += 1
    log.save()
    service.start(*THREE)
    expect_all_kept(service, service.recover_as_advised())
    service.kill("keeper1")
    log.file.unlink(missing_ok=True)
    expect_unspoilt(service)


@pytest.mark.parametrize("keepers_left", [[], ["keeper1"]], ids=["alone", "beside a true copy"])
def test_two_segments_that_pass_for_one_cost_no_payment(site, keepers_left):
    """Beside a true copy, the head is altered too, so that the recorded evidence refutes it."""
    service, archive = in_second_segment(site)
    service.pay(1100)
    await_evidence(service, *THREE)
    pay_into_archive(service, 1)
    lose_disks(service, keepers_left)
    log, sealed = newest_run(archive), max(archive.glob("ledger/*.segment"))
    joined, first = Log(sealed), int(sealed.name.split("-")[0])
    joined.set_closes(b"")
    joined.entries += log.entries
    if keepers_left:
        let_a_stranger_vote(joined)
    fields = log.file.name.split("-")
    fields[2], fields[4] = f"{2**64 - 1 - first:016x}", f"{joined.previous[1] + 1:016x}.entries"
    joined.file = log.file.replace(log.file.with_name("-".join(fields)))
    joined.save()
    sealed.unlink()

    service.start(*THREE)
    recovery = service.recover_as_advised()
    expect_all_kept(service, recovery)
    expect(
        not keepers_left or recovery.names(joined.file.name), "the file to be named", recovery.text
    )
