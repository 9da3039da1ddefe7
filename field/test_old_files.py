"""A file comes back after five days, or after 0.3.0 sent it, and its rows have been sent since."""

import re
from contextlib import nullcontext

import pytest
from desk import (
    ONE,
    REQUEST,
    a_week_later,
    advice,
    code,
    expect_paid,
    invoices,
    ledger,
    payment_file,
)
from rig import expect, known_issue, release, require
from test_files_of_0_3_0 import padded
from test_paying_storm import saved_references

STANDING = invoices(REQUEST, "standing order")


@pytest.fixture
def service(site):
    return site.service(names=["replica1"], snapshot_every=200_000)


@pytest.fixture
def file(site):
    return lambda name, rows: ("--file", payment_file(site.dir / f"{name}.csv", rows))


def named(done):
    """The places in the file of the rows that are said to equal settled payments."""
    message = done.json.get("error", {}).get("message", "")
    lists = " ".join(re.findall(r"\((line .*?)\)", message))
    spans = re.findall(r"lines? (\d+)(?: to (\d+))?", lists)
    return sorted({at - 2 for one, end in spans for at in range(int(one), int(end or one) + 1)})


def have_rejected(service, desk, *words):
    service.operate("change-accounts", "A", "--freeze")
    require(code(done := desk.pay(*words)) == "payment_rejected", done)
    service.operate("change-accounts", "A", "--unfreeze")
    return advice(done.text)


def test_a_paid_file_of_which_one_row_settled_again_this_week(service, desk, file):
    require(desk.pay(*file("old", "ab")).ok, "the file")
    with a_week_later(service):
        require(desk.pay(*file("new", "bc")).ok, "this week's")
        done = desk.pay(*file("old", "ab"))
    expect(done.names("sent before") and not done.names("Take them out"), "it to be known", done)
    expect(named(done) == [1], "this week's row to be named", done)


@pytest.mark.parametrize("place", [0, REQUEST], ids=["sent", "unsent"])
def test_an_unfinished_file_of_which_one_row_settled_this_week(service, desk, file, place):
    rows = [*STANDING, "a", "b"]
    desk.cut_short(*file("old", rows), at=2)
    with a_week_later(service):
        require(desk.pay(*file("new", [rows[place]])).ok, "this week's")
        for flags in ((), ("--again",)):
            done = desk.pay(*file("old", rows), *flags)
            expect(done.names(f"the first {REQUEST}"), "its run to be known", done)
            expect(named(done) == [place], "this week's row to be named", done)


def test_every_row_is_named_that_was_paid_in_an_old_files_stead(service, desk, file):
    rest = invoices(30)
    words = file("old", [*STANDING, *rest])
    printed = desk.cut_short(*words, at=2)
    require(desk.pay(*file("most", rest[:20] + rest[21:22] + rest[23:])).ok, "most of its rest")
    with a_week_later(service):
        before, paid = service.balance(), named(desk.pay(*words, *printed))
        left = [row for at, row in enumerate(rest, REQUEST) if at not in paid]
        require(desk.pay(*file("left", left)).ok, "the advice")
        expect_paid(service, before + 2)


def test_a_rejected_file_whose_rows_were_then_paid_otherwise(service, desk, file):
    have_rejected(service, desk, *file("old", "abc"))
    have_rejected(service, desk, *file("due", "de"))
    require(desk.pay(*file("part", "a")).ok and desk.pay(*ONE, "--reference", "c").ok, "two rows")
    with a_week_later(service):
        before, done = service.balance(), desk.pay(*file("old", "abc"))
        expect_paid(service, before)
        expect(named(done) == [0, 2], "those two to be named", done)
        expect((done := desk.pay(*file("due", "de"))).ok, "the other to be paid", done)


def test_the_advice_to_take_rows_out_says_when_they_settled(service, desk, file):
    times = []
    for words in file("part", "a"), (*ONE, "--reference", "b"):
        require(desk.pay(*words).ok, "a row")
        times.append(ledger(service)[-1]["time"])
    expect((done := desk.pay(*file("one", "ac"))).names(f"at {times[0]}"), times[0], done)
    done = desk.pay(*file("both", "abc"))
    expect(all(map(done.names, ["Take them out", *times])), times, done)


def test_a_refusal_that_names_every_row_speaks_of_no_rest(service, desk, file):
    words = file("wages", "ab")
    require(desk.pay(*words).ok, "the first time")
    have_rejected(service, desk, *words, "--again")
    require(all(desk.pay(*ONE, "--reference", it).ok for it in "ab"), "both rows")
    done = desk.pay(*words)
    expect(named(done) == [0, 1] and not done.names("The rest"), "just those two", done)


def test_old_rejected_rows_are_all_saved_but_not_called_due(site, service, desk, file):
    saved = site.dir / "rejected.csv"
    words = (*file("old", "ab"), "--rejected", saved)
    printed = have_rejected(service, desk, *words)
    other = (*file("other", ["c", "d typo"]), "--rejected", saved)
    require(desk.pay(*other).names("to correct and pay"), "a rejected row")
    require(all(desk.pay(*ONE, "--reference", it).ok for it in "bd"), "as it was, and corrected")
    with a_week_later(service):
        for flags, rows, paid in ((*words, *printed), ["a", "b"], [1]), (other, ["d typo"], []):
            done = desk.pay(*flags)
            expect(not done.names("to correct and pay"), "no advice to pay them all", done)
            expect(named(done) == paid, "what has settled since to be named", done)
            expect(saved_references(saved) == rows, rows, saved_references(saved))


@pytest.mark.parametrize("is_single", [False, True], ids=["by 0.3.0", "singly"])
def test_a_run_of_again_whose_rest_was_paid_on_another_channel(service, desk, file, is_single):
    words = (*file("long", [*STANDING, "last"]), "--again")
    printed = desk.cut_short(*words, at=2)
    if is_single:
        require(desk.pay(*ONE, "--reference", "last").ok, "its rest")
    else:
        with release("0.3.0"):
            require(desk.pay(*file("rest", ["last"])).ok, "its rest")
    done = desk.pay(*words, *printed)
    expect_paid(service, REQUEST + 1)
    expect(named(done) == [REQUEST], "that row to be named", done)


def test_last_weeks_unfinished_run_of_0_3_0_is_not_this_weeks(service, desk, file):
    words = file("weekly", [*STANDING, "last"])
    with release("0.3.0"):
        desk.cut_short(*words, at=2)
    with a_week_later(service):
        before, done = service.balance(), desk.pay(*words)
        expect(code(done) == "already_sent" and not done.names("another file's"), "a refusal", done)
        expect(desk.pay(*words, *advice(done.text)).ok, "its number to finish it", done)
        expect_paid(service, before + 1)


def test_a_file_that_was_rejected_when_0_3_0_sent_it_again(service, desk, file):
    words = file("wages", "ab")
    with release("0.3.0"):
        require(desk.pay(*words).ok, "the first time")
        have_rejected(service, desk, *words, "--again")
    done = desk.pay(*words)
    expect(done.names("all were rejected") and "results" not in done.json, "no old results", done)
    expect(desk.pay(*words, "--again").ok, "the advice to work", done)
    expect_paid(service, 4)


@pytest.mark.parametrize("is_later", [False, True], ids=["the same day", "a week later"])
@pytest.mark.parametrize("rows", ["ab", "abc"], ids=["itself", "in another"])
def test_a_paid_file_that_was_rejected_and_then_paid_in_part(
    site, service, desk, file, rows, is_later
):
    saved = site.dir / "rejected.csv"
    require(desk.pay(*file("wages", "ab")).ok, "the first time")
    with a_week_later(service) if is_later else nullcontext():
        have_rejected(service, desk, *file("next", rows), "--again", "--rejected", saved)
        require(desk.pay(*ONE, "--reference", "a").ok, "one row")
        done = desk.pay(*file("wages", "ab"), "--rejected", saved)
    expect("b" in saved_references(saved), "the row that is due to stay", saved.read_text())
    expect("results" not in done.json, "no old results", done)
    expect(done.names("paid as a file before"), "it not to be taken for a new file", done)
    expect(named(done) == [0], "the other to be named", done)


@pytest.mark.parametrize("is_paid", [False, True], ids=["control", "paid"])
def test_a_repeat_by_0_3_0_that_was_cut_short_and_paid_otherwise(service, desk, file, is_paid):
    words = file("rent", "ab")
    with release("0.3.0"):
        require(desk.pay(*words).ok, "last month's")
        printed = desk.cut_short(*words, "--again")
    for rows in ("c", "d", "ba" if is_paid else "ef"):
        require(desk.pay(*file("other", rows), "--again").ok, "another file")
    done = desk.pay(*words, *printed)
    expect_paid(service, 6 if is_paid else 8)
    expect(named(done) == [0, 1] if is_paid else done.ok, "the truth", done)


def test_a_file_that_was_cut_short_and_then_paid_by_0_3_0(service, desk, file):
    """Its number is also the one that 0.3.0 would print for a repeat."""
    words = file("rent", "ab")
    require(desk.pay(*file("other", "c")).ok, "another file")
    printed = desk.cut_short(*words)
    with release("0.3.0"):
        require(desk.pay(*words).ok, "the other desk's run")
    require(desk.pay(*file("other", "d")).ok, "another file")
    done = desk.pay(*words, *printed)
    expect_paid(service, 4)
    expect(code(done) == "already_sent", "a refusal", done)


def test_a_number_that_two_runs_have_says_so(service, desk, file):
    words = file("rent", "ab")
    first = advice(desk.pay(*words).text)
    with release("0.3.0"):
        require(have_rejected(service, desk, *words, "--again") == first, "the same number")
    done = desk.pay(*words, *first)
    expect(code(done) == "already_sent" and done.names("more than one"), "a refusal", done)
    expect(done.json["results"][0]["status"] == "rejected", "the later's results", done.json)


def test_a_number_that_two_runs_have_calls_no_row_due(site, service, desk, file):
    words, saved = file("rent", "ab"), site.dir / "rejected.csv"
    first = advice(desk.pay(*words).text)
    with release("0.3.0"):
        require(have_rejected(service, desk, *words, "--again") == first, "the same number")
    done = desk.pay(*words, *first, "--rejected", saved)
    expect(done.names("may have paid") and not done.names("to correct and pay"), "a doubt", done)
    expect(saved_references(saved) == ["a", "b"], "both rows", saved_references(saved))


def test_a_number_that_another_files_beginning_has_too(service, desk, file):
    words, channel = file("mon", [*STANDING, "mon"]), ("--channel", "desk")
    with release("0.3.0"):
        require(desk.pay(*words).ok, "Monday's")
        require(desk.pay(*file("tue", [*STANDING, "tue"]), *channel, "--again").ok, "Tuesday's")
    require(shows := advice(desk.pay(*words, *channel).text), "a number that shows its results")
    desk.pay(*words, *channel, *shows)
    expect_paid(service, 2 * (REQUEST + 1))


def test_another_files_beginning_is_not_said_to_be_this_ones(site, service, desk, file):
    with release("0.3.0"):
        desk.cut_short(*padded(site.dir / "mon.json", [*STANDING, "mon"]), at=2)
    require(desk.pay(*ONE, "--reference", "fee").ok, "a payment that equals a row")
    with a_week_later(service):
        done = desk.pay(*file("tue", [*STANDING, "fee", "tue"]))
    expect(done.names("may be another file's"), "a warning", done)
    expect(named(done) == [REQUEST], "that row to be named", done)


def test_a_script_that_numbers_its_files_is_given_one_twice(service, desk, file):
    """The shared channel has passed those numbers, so they need not be 0.3.0's."""
    for number, rows in enumerate(("a", "bc", "bc"), 1):
        require(desk.pay(*file("other", [f"other {number}"]), "--again").ok, "another desk's")
        done = desk.pay(*file("day", rows), "--channel", "desk", "--sequence", number)
    expect_paid(service, 6)
    expect(code(done) == "already_sent", "a refusal", done)


def test_a_chosen_number_reports_a_file_that_was_rejected(service, desk, file):
    for rows in "abc":
        require(desk.pay(*file("other", rows)).ok, "another desk's")
    require(desk.pay(*ONE, "--channel", "desk", "--sequence", 1).ok, "the channel's first")
    words = (*file("day", "de"), "--channel", "desk", "--sequence", 2)
    have_rejected(service, desk, *words)
    expect(code(done := desk.pay(*words)) == "payment_rejected", "its first results", done)


def test_a_file_that_0_3_0_had_rejected_before_and_after_a_row_was_paid(service, desk, file):
    words = file("old", "ab")
    with release("0.3.0"):
        have_rejected(service, desk, *words)
        require(desk.pay(*ONE, "--reference", "a").ok, "one row")
        have_rejected(service, desk, *words)
    with a_week_later(service):
        expect(named(done := desk.pay(*words)) == [0], "that row to refuse it", done)


UNBEGUN = known_issue("a run of --again that got no request in heeds no other payment")


@pytest.mark.parametrize("is_single", [False, True], ids=["in a file", "singly"])
@pytest.mark.parametrize("flags", [(), pytest.param(("--again",), marks=UNBEGUN)])
def test_a_run_that_was_cut_short_at_its_first_request(service, desk, file, flags, is_single):
    words = (*file("long", [*STANDING, "last"]), *flags)
    printed = desk.cut_short(*words)
    row = (*ONE, "--reference", "last") if is_single else file("row", ["last"])
    require(desk.pay(*row).ok, "one row")
    with a_week_later(service):
        expect(named(done := desk.pay(*words, *printed)) == [REQUEST], "it to be refused", done)


def test_a_file_of_0_1_0_is_known_by_its_channel(service, desk, file):
    with release("0.1.0"):
        require(desk.pay(*file("old", "ab")).ok, "the first run")
    with a_week_later(service):
        done = desk.pay(*file("old", "ab"), "--channel", "command-line")
    expect(code(done) == "already_sent", "a refusal", done)


@known_issue("after five days `command-line` is not searched for files")
def test_a_file_of_0_1_0_is_known_without_its_channel(service, desk, file):
    with release("0.1.0"):
        require(desk.pay(*file("old", "ab")).ok, "the first run")
    with a_week_later(service):
        expect(code(done := desk.pay(*file("old", "ab"))) == "already_sent", "a refusal", done)


@known_issue("a rejected file is compared with all that has settled since")
def test_a_file_that_was_rejected_and_paid_apart_is_due_again(service, desk, file):
    words = file("rent", "ab")
    have_rejected(service, desk, *words)
    require(all(desk.pay(*ONE, "--reference", it).ok for it in "ab"), "both rows")
    with a_week_later(service):
        expect((done := desk.pay(*words)).ok, "this week's to be paid", done)


@known_issue("of two runs with one number, --channel cannot choose the earlier")
def test_a_number_that_two_runs_have_is_told_by_its_channel(service, desk, file):
    words = file("rent", "ab")
    first = advice(desk.pay(*words).text)
    with release("0.3.0"):
        require(have_rejected(service, desk, *words, "--again") == first, "the same number")
    done = desk.pay(*words, *first, "--channel", "file-shared")
    expect(done.ok, "the first run's results", done)


@known_issue("a refusal with no results leaves the file of --rejected as it was")
def test_a_refusal_leaves_no_other_files_rejected_rows(site, desk, file):
    saved = site.dir / "rejected.csv"
    desk.pay(*file("other", ["a", "b typo"]), "--rejected", saved)
    require(saved_references(saved) == ["b typo"], "a rejected row")
    require(code(done := desk.pay(*file("new", "ac"), "--rejected", saved)) == "already_sent", done)
    expect("b typo" not in saved_references(saved), "that row to be gone", saved.read_text())


@known_issue("one payment refuses all the rejected rows that equal it")
def test_equal_rejected_rows_of_which_one_was_paid_singly(service, desk, file):
    words = file("fees", ["fee"] * 3)
    have_rejected(service, desk, *words)
    require(desk.pay(*ONE, "--reference", "fee").ok, "one of them")
    require(
        (done := desk.pay(*words)).names("fewer may have settled") or len(named(done)) == 1, done
    )
    expect(len(named(done)) == 1, "one row to be named", done)


def test_a_respelled_files_own_rows_are_not_named_as_others(site, service, desk, file):
    words = (*padded(site.dir / "wages.json", "ab"), "--again")
    with release("0.3.0"):
        require(desk.pay(*words).ok, "last week's")
    with a_week_later(service):
        with release("0.3.0"):
            require(desk.pay(*words).ok, "this week's")
        done = desk.pay(*file("wages", "ab"))
    expect(done.names("sent before") and not named(done), "just this week's run", done)
