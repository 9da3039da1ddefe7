"""The search by which `kedge pay --file` learns what a bank has sent: its cost, and its gaps."""

import re
import shutil
from pathlib import Path

import pytest

from rigs.clocks import clocks_off_by
from rigs.desk import Desk, a_week_later, code, expect_paid, invoices, payment_file
from rigs.images import flip
from rigs.reads import (
    ONE,
    is_indexed,
    lose_segment_of,
    pay_until_saved,
    payment,
    post,
    with_another_bank,
)
from rigs.service import LONG, expect, release, require, sealed_ends, within
from rigs.upgrading import upgrade

# More than two of the index's smallest nodes cover.
BUSY = 34


def be_busy(service, reference="", caller="banks/bank", accounts="AB"):
    for _ in range(BUSY):
        post(service, [payment(*accounts, reference)] * 8000, caller)


def await_index(service):
    """Until the files are there, `index_complete` may be the word of an earlier pass."""
    last = service.data("replica1") / "index/0-0/1.accounts"
    require(within(LONG, last.exists) and is_indexed(service), "no index")


def bytes_read(service, work):
    """By the node, from its disk. It also reads for its own upkeep now and then."""
    counters = Path(f"/proc/{service.processes['replica1'].pid}/io")
    total = lambda: int(re.search(r"rchar: (\d+)", counters.read_text())[1])  # noqa: E731
    before = total()
    work()
    return total() - before


def test_a_file_costs_no_more_for_a_busy_payer(site):
    """Its rows have the reference of all the payer's payments, or none."""
    service = site.service(names=ONE, snapshot_every=20_000)
    desk, file, amounts = Desk(site, service), site.dir / "day.csv", iter(range(2, 10**6))
    be_busy(service, "card")
    await_index(service)

    def pay():
        rows = f"A,B,{next(amounts)},EUR,card\nA,B,{next(amounts)},EUR,\n"
        file.write_text("from,to,amount,currency,reference\n" + rows)
        require(desk.pay("--file", file).ok, "a new file")

    expect(within(LONG, lambda: bytes_read(service, pay) < 2 << 20), "under 2 MiB read", "more")
    file.write_text("from,to,amount,currency,reference\nA,B,2,EUR,card\n")
    expect(code(desk.pay("--file", file)) == "already_sent", "an equal row to be found", "none")


def test_a_search_reads_nothing_for_a_reference_that_only_others_used(site):
    service = with_another_bank(site)
    be_busy(service, "used")
    await_index(service)

    def search(caller="other"):
        path = "/v1/transactions?reference=used&limit=5"
        return len(service.ask(path, caller=caller, seconds=LONG)[1]["transactions"])

    expect(within(LONG, lambda: bytes_read(service, search) < 1 << 18), "only the index", "more")
    post(service, [payment("A", "C", "used")])
    be_busy(service, "other", "other", "CD")
    third = service.data("replica1") / "index/0-0/3.accounts"
    require(within(LONG, third.exists) and is_indexed(service), "no index")
    found = [search(caller) for caller in ("other", "banks/bank", "operator")]
    expect(found == [1, 5, 5], "the payee, the payer and the operator to find it", found)


def test_the_index_of_0_3_0_hides_nothing(site):
    with release("0.3.0"):
        service = site.service(names=ONE, snapshot_every=20_000)
        post(service, [payment("A", "B", " rent ")])
        be_busy(service)
        await_index(service)
    desk, rent = Desk(site, service), ("--file", payment_file(site.dir / "rent.csv", ["rent"]))

    def check():
        expect(code(desk.pay(*rent)) == "already_sent", "an equal row to be found", "none")
        page = service.ask("/v1/transactions?reference=%20rent%20", seconds=LONG)[1]
        expect(len(page["transactions"]) == 1, "its reference to be found", page)

    with release("0.4.0"):
        check()
    upgrade(service, untouched=["index"])
    check()
    require(is_indexed(service), "no index")
    check()


@pytest.mark.parametrize("lost", ["a gateway's", "a file's", "a recent"])
def test_a_lost_segment_stops_only_the_files_that_it_may_hold(site, lost):
    service = site.service(names=ONE)
    desk, cards = Desk(site, service), [payment("A", "B")] * 1000
    files = [("--file", payment_file(site.dir / f"{it}.csv", invoices(3, it))) for it in "abcd"]
    ends = {}
    for name, words in zip(("first", "a file's", "last"), files, strict=False):
        require(desk.pay(*words).ok, "an old file")
        ends[name], ends["a gateway's"] = post(service, cards), post(service, cards)
        ends.setdefault("a recent", ends["a gateway's"])
    ends["a gateway's"] = ends["a recent"]
    pay_until_saved(service, ends["last"])

    def check():
        desk.keep_current()
        service.stop()
        lose_segment_of(service, ends[lost])
        service.start()
        before, new = service.balance(), desk.pay(*files[3])
        expect(new.ok, "a new file to be paid", new)
        if lost == "a file's":
            expect(desk.is_left_unread(*files.pop(1)), "a refusal", "none")
        codes = {code(desk.pay(*words)) for words in files}
        expect(codes == {"already_sent"}, "the others to be known", codes)
        expect_paid(service, before + 3)

    if lost == "a recent":
        check()
    else:
        with a_week_later(service):
            check()


def test_a_bank_finds_only_what_it_sent(site):
    service = with_another_bank(site)
    row = payment("A", "C", "invoice\r\n7 ")
    post(service, [row])
    asked = {"payments": [payment("A", "C", "invoice\n7")], "references": [row["reference"]]}

    def search(body, caller="banks/bank"):
        status, found = service.ask("/v1/payments/search", {"payments": []} | body, caller, LONG)
        return len(found["transactions"]) if status == 200 else status

    found = [search({name: items}) for name, items in asked.items()]
    found += [search(asked, "other"), search(asked, "operator"), search({"references": [""]})]
    found += [search({"payments": [row] * 8193}), search({"cursor": "x"}), search({"limit": 0})]
    expect(found == [1, 1, 0, 403, 400, 400, 400, 400], "its own, and refusals", found)


def test_a_file_is_paid_while_the_replicas_cannot_agree_that_a_time_has_passed(site):
    """The ledger has been quiet for long, and of the two that are left one has a slow clock."""
    with clocks_off_by("-1000"):
        service = site.service()
    leader = service.leader()
    # A restart also makes each forget the leader's clock, if it ever led and heard that.
    for name, offset in zip(set(service.replicas) - {leader}, ("-500", "+0"), strict=True):
        service.stop(name)
        with clocks_off_by(offset):
            service.start(name)
        require(service.opens(LONG), "not open")
    service.kill(leader)
    done = Desk(site, service).pay("--file", payment_file(site.dir / "day.csv", ["day"]))
    expect(done.ok, "a payment", done)


def test_a_file_is_paid_while_only_a_follower_can_read_the_archive(site):
    archive, mount = site.dir / "archive", site.dir / "mount"
    archive.mkdir()
    mount.symlink_to(archive)
    service = site.service(snapshot_every=2000, archive=archive)
    service.stop()
    for name in service.names:
        config = service.node(name) / "node.toml"
        text = 'disk_budget = "1MB"\n' + config.read_text()
        config.write_text(text if name == "replica3" else text.replace(str(archive), str(mount)))
    service.start()
    service.pay(40_000, "x" * 100)

    def has_dropped():
        return all(min(sealed_ends(service.data(it))) > 10_000 for it in service.names)

    require(within(LONG, service.is_archived) and within(LONG, has_dropped), "all is on disk")
    service.stop()
    mount.unlink()
    mount.mkdir()
    service.start()
    require(service.opens(LONG), "not open")
    service.stop("replica3")
    service.pay(1)
    service.start("replica3")
    desk, words = Desk(site, service), ("--file", payment_file(site.dir / "day.csv", ["day"]))
    # The follower may not have caught up at first.
    expect(within(LONG, lambda: desk.pay(*words).ok), "a payment", "none")


def test_rot_beside_an_old_file_stops_that_file_alone(site):
    """The hole takes the end of the file's request."""
    service = site.service(names=ONE, snapshot_every=10_000)
    desk = Desk(site, service)
    old, new = (("--file", payment_file(site.dir / it, invoices(5000, it))) for it in "ab")
    require(desk.pay(*old).ok, "the old file")
    post(service, [payment("A", "B", "after")] * 100)
    pay_until_saved(service, post(service, [payment("A", "B")] * 8000))
    with a_week_later(service):
        desk.keep_current()
        service.stop()
        for name in service.names:
            segments = service.data(name).glob("ledger/*.segment")
            segment = next(it for it in segments if b"a 2500" in it.read_bytes())
            segment.chmod(0o600)
            flip(segment, segment.read_bytes().index(b"after"))
        service.start()
        before = service.balance()
        expect(desk.is_left_unread(*old), "a refusal", "none")
        expect((done := desk.pay(*new)).ok, "another file to be paid", done.text[:500])
        expect_paid(service, before + 5000)


def test_a_search_goes_on_when_the_gap_grows_past_its_cursor(site):
    """As when a keeper gave the next segment for one page, and is no source for the next."""
    service = site.service(names=ONE)
    ends = [post(service, [payment("A", "B")] * 1000) for _ in range(3)]
    pay_until_saved(service, ends[-1])
    service.pay(1, "sought")

    def page_without(seqno, cursor=None):
        service.stop()
        lose_segment_of(service, seqno)
        shutil.rmtree(service.data("replica1") / "index", ignore_errors=True)
        service.start()
        require(service.opens(), "no restart")
        sought = {"payments": [], "references": ["sought"], "cursor": cursor}
        status, page = service.ask("/v1/payments/search", sought)
        expect(status == 200, "a page", page)
        return page

    first = page_without(ends[0])
    require(first["unread"]["last"] < ends[1], first)
    second = page_without(ends[1], first["cursor"])
    unread = second["unread"]
    expect(unread["first"] <= ends[0] and unread["last"] >= ends[1], "the whole gap", second)
    sought = {"payments": [], "references": ["sought"], "cursor": second["cursor"]}
    last = service.ask("/v1/payments/search", sought)[1]
    expect(last.get("is_last") and len(last["transactions"]) == 1, "the payment after it", last)
