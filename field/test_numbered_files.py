"""Known issues of a script that numbers its own files, on its own channel."""

import pytest
from desk import ONE, a_week_later, code, expect_paid, payment_file
from rig import expect, known_issue, require
from test_old_files import have_rejected

pytestmark = known_issue("a file's chosen number does not say which channel it is for")


@pytest.fixture
def service(site):
    return site.service(names=["replica1"])


@pytest.fixture
def wages(site):
    return "--file", payment_file(site.dir / "wages.csv", "ab")


def number(sequence):
    return "--channel", "desk", "--sequence", sequence


def test_a_file_that_comes_again_with_the_next_number(service, desk, wages):
    require(desk.pay(*ONE, *number(1)).ok and desk.pay(*wages, *number(2)).ok, "the first run")
    desk.pay(*wages, *number(3))
    expect_paid(service, 3)


def test_a_file_that_comes_again_a_week_later_with_no_channel(service, desk, wages):
    require(desk.pay(*ONE, *number(1)).ok and desk.pay(*wages, *number(2)).ok, "the first run")
    with a_week_later(service):
        expect(code(done := desk.pay(*wages)) == "already_sent", "a refusal", done)


def test_a_file_that_another_desk_pays_while_it_is_on_its_way(service, desk, wages):
    require(desk.pay(*ONE, *number(1)).ok, "the channel's first")
    trap = desk.trapped(*wages, *number(2))
    desk.pay(*wages)
    trap.open()
    trap.run.outcome()
    expect_paid(service, 3)


def test_a_channels_first_file_that_was_rejected(site, service, desk, wages):
    require(desk.pay("--file", payment_file(site.dir / "other.csv", "c")).ok, "another file")
    have_rejected(service, desk, *wages, *number(1))
    desk.pay(*wages, *number(1))
    expect_paid(service, 1)


def test_a_channels_first_file_under_its_second_number(site, service, desk, wages):
    require(desk.pay("--file", payment_file(site.dir / "other.csv", "c")).ok, "another file")
    require(desk.pay(*wages, *number(1)).ok, "the first run")
    expect_paid(service, 3 + 2 * desk.pay(*wages, *number(2)).ok)


def test_a_rejected_file_whose_number_is_ahead_of_its_channel(service, desk, wages):
    require(desk.pay(*ONE, *number(1)).ok, "the channel's first")
    have_rejected(service, desk, *wages, *number(3))
    desk.pay(*wages, *number(3))
    expect_paid(service, 1)


def test_saved_rows_that_are_rejected_two_weeks_running(site, service, desk, wages):
    """The shared channel has passed the script's numbers."""
    for other in "vwxyz":
        require(desk.pay("--file", payment_file(site.dir / "other.csv", other)).ok, "another file")
    require(desk.pay(*ONE, *number(1)).ok and desk.pay(*wages, *number(2)).ok, "last week's")
    with a_week_later(service):
        have_rejected(
            service, desk, "--file", payment_file(site.dir / "all.csv", "abc"), *number(3)
        )
        before, done = service.balance(), desk.pay(*wages, *number(4))
        is_paid = service.balance() == before + 2
        expect(is_paid or not done.json.get("results"), "none of last week's results", done)
