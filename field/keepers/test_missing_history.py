"""A recovery says that nothing is lost only once it has found all the history."""

import os
import shutil

import pytest

from rigs.disasters import kept_service, lose_everything
from rigs.operators import APPROVALS, CLEAN, await_archive, planned, printed, settle, warnings
from rigs.service import KEEPERS, LONG, THREE, expect, known_issue, require, within


def on_a_budget(site, **settings):
    """A service whose first segments are in the archive alone. Its replicas are then lost."""

    def has_dropped_the_start(name):
        return not any(service.data(name).glob(f"ledger/{1:020}-*"))

    def pay_until_all_have():
        service.pay(100, reference="x" * 100)
        return all(map(has_dropped_the_start, KEEPERS))

    archive = site.dir / "archive"
    budget = {"snapshot_every": 100, "archive": archive, "disk_budget": "150kB"}
    service = kept_service(site, **budget, **settings)
    require(within(LONG, pay_until_all_have), "the keepers have not come down to their budget")
    settle(service)
    await_archive(service)
    lose_everything(service)
    return service, archive


def drop_first_segment(archive):
    min(archive.glob("ledger/*.segment")).unlink()


@pytest.mark.parametrize(
    ("harm", "history", "warning"),
    [
        (os.stat, "whole", None),
        (drop_first_segment, "incomplete", "history_incomplete"),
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
    assert ("seqnos 1 to " in said) == (history != "whole"), said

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


@known_issue("a recovery finds the sealed history by the segments' names")
def test_an_emptied_segment_is_not_called_whole(site):
    service, archive = on_a_budget(site)
    first = min(archive.glob("ledger/*.segment"))
    first.unlink()
    first.touch()
    require((recovery := service.recover()).ok, recovery)
    expect(recovery.json["history"] != "whole", "word of the hole", recovery)
