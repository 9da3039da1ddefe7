"""A recovery says that nothing is lost only once it has found all the history."""

import os
import shutil

import pytest

from rigs.disasters import kept_service, lose_everything
from rigs.operators import APPROVALS, CLEAN, await_archive, planned, printed, settle, warnings
from rigs.service import KEEPERS, LONG, THREE, expect, kedge, require, sealed_ends, within


def on_a_budget(site, first=lambda service: None, **settings):
    """A service whose first segments are in the archive alone. Its replicas are then lost."""

    def has_dropped_the_start(name):
        return not any(service.data(name).glob(f"ledger/{1:020}-*"))

    def pay_until_all_have():
        service.pay(100, reference="x" * 100)
        return all(map(has_dropped_the_start, KEEPERS))

    archive = site.dir / "archive"
    budget = {"snapshot_every": 100, "archive": archive, "disk_budget": "150kB"}
    service = kept_service(site, **budget, **settings)
    first(service)
    require(within(LONG, pay_until_all_have), "the keepers have not come down to their budget")
    settle(service)
    await_archive(service)
    lose_everything(service)
    return service, archive


def drop_first_segment(archive):
    min(archive.glob("ledger/*.segment")).unlink()


def empty_first_segment(archive):
    rewrite_first_segment(archive, lambda whole: b"")


def damage_first_segment(archive):
    def flip(whole):
        at = len(whole) // 3
        return whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :]

    rewrite_first_segment(archive, flip)


def rewrite_first_segment(archive, change):
    changed = change((first := min(archive.glob("ledger/*.segment"))).read_bytes())
    first.unlink()
    first.write_bytes(changed)


def make_first_segment_too_long_to_read(archive):
    rewrite_first_segment(archive, bytes)
    os.truncate(min(archive.glob("ledger/*.segment")), 1 << 27)


@pytest.mark.parametrize(
    ("harm", "history", "warning"),
    [
        (os.stat, "whole", None),
        (drop_first_segment, "incomplete", "history_incomplete"),
        (empty_first_segment, "incomplete", "history_incomplete"),
        (damage_first_segment, "incomplete", "history_incomplete"),
        (make_first_segment_too_long_to_read, "listed", None),
        (shutil.rmtree, "unchecked", "source_unread"),
    ],
)
def test_the_dry_run_and_the_report_name_what_no_source_has(site, harm, history, warning):
    service, archive = on_a_budget(site)
    harm(archive)
    said = printed(*service.recovery_words("--dry-run"))
    expect(
        ("nothing is lost" in said) == (history == "whole"), f"a history that is {history}", said
    )
    assert ("seqnos 1 to " in said) == (warning is not None), said

    require((recovery := service.recover()).ok, recovery)
    assert recovery.json["history"] == history, recovery
    assert warnings(recovery) & {"history_incomplete", "source_unread"} == {warning} - {None}
    assert service.balance() == service.paid


def test_a_keeper_that_is_down_may_have_what_the_others_lack(site):
    service, archive = on_a_budget(site)
    drop_first_segment(archive)
    service.kill(KEEPERS[0])
    dry_run = service.recover("--dry-run")
    unread = [it for it in dry_run.json.get("warnings", ()) if it["code"] == "source_unread"]
    expect(unread and KEEPERS[0] in unread[0]["message"], "the keeper's name", dry_run)
    assert "history_incomplete" not in warnings(dry_run)


def test_approvers_see_the_verdict_the_last_seqno_and_the_nodes_that_go(site):
    service, archive = on_a_budget(site, **APPROVALS)
    drop_first_segment(archive)
    dry_run, plan = planned(service, "--onto", ",".join(CLEAN))
    require(dry_run.ok, dry_run)
    said, seqno = printed("approve", plan, "--show"), dry_run.json["seqno"]
    for words in "HISTORY IS MISSING", f"reaches seqno {seqno}", f"removes {', '.join(THREE)}":
        expect(words in said, words, said)
    recovery = service.recover("--approved", plan)
    assert dry_run.json["removed"] == recovery.json["removed"] == list(THREE), recovery


def test_segments_of_another_ledger_fill_no_hole(site):
    words = "--size", "200kB", "--snapshot-every", 100, "--accounts", 10
    require((made := kedge("synth", "--dir", site.dir / "other", *words)).ok, made)
    service, archive = on_a_budget(site)
    drop_first_segment(archive)
    for segment in sorted(site.dir.glob("other/data/ledger/*.segment"))[:3]:
        shutil.copy(segment, archive / "ledger")
    require((recovery := service.recover()).ok, recovery)
    expect(recovery.json["history"] != "whole", "word of the hole", recovery)


def test_segments_of_an_abandoned_branch_fill_no_hole(site):
    def abandon_a_branch(service):
        """Every machine and the archive are then put back from images."""
        service.kill()
        places = service.office / "nodes", site.dir / "archive"
        images = {it: shutil.copytree(it, site.dir / f"image-{it.name}") for it in places}
        service.start()
        for _ in range(3):
            service.pay(100, reference="abandoned")
        require(within(LONG, lambda: len(sealed_ends(site.dir / "archive")) > 1), "not archived")
        service.kill()
        for place, image in images.items():
            place.rename(site.dir / f"abandoned-{place.name}")
            image.rename(place)
        service.paid = service.seqno = 0
        service.start()

    service, archive = on_a_budget(site, abandon_a_branch)
    for segment in site.dir.glob("abandoned-archive/ledger/*.segment"):
        shutil.copy(segment, archive / "ledger")
    whole = service.recover("--dry-run")
    expect(whole.json.get("history") == "whole", "no harm beside the true segments", whole)
    abandoned = {it.name for it in site.dir.glob("abandoned-archive/ledger/*")}
    min(it for it in archive.glob("ledger/*.segment") if it.name not in abandoned).unlink()
    for recovery in service.recover("--dry-run"), service.recover():
        require(recovery.ok, recovery)
        expect(recovery.json["history"] == "incomplete", "word of the hole", recovery.json)
        assert recovery.names("Segments of another history lie in their place")
