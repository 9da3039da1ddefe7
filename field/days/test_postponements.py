"""One operator puts a closing off."""

import re
import time
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

from rigs.clocks import clocks_off_by
from rigs.guarded import start
from rigs.holds import answer
from rigs.service import LONG, expect, kedge, known_issue, require, within


def ending_in_two_hours(site):
    """Gives the service, its business date, and when that ends."""
    hour = (datetime.now(UTC) + timedelta(hours=2)).strftime("%H:17")
    service = start(site, day_ends=hour, time_zone="UTC")
    day = answer(service, "/v1/day")
    return service, day["date"], datetime.fromisoformat(day["ends"])


def postpone(service, until):
    return kedge("day", "postpone", "--until", until, "--dir", service.office, "--timeout", LONG)


@contextmanager
def just_closed(service, date):
    """Every clock has come to the end of that date."""
    end = datetime.fromisoformat(answer(service, "/v1/day")["ends"])
    service.stop()
    with clocks_off_by(f"+{round(end.timestamp() - time.time())}"):
        service.start()
        require(within(LONG, lambda: service.ask(f"/v1/days/{date}")[0] == 200), "no closing")
        yield


@known_issue("a date may end where the next one does, which is then passed over")
def test_a_postponement_drops_no_date(site):
    service, date, end = ending_in_two_hours(site)
    refusal = postpone(service, end.strftime("%H:%M"))
    if offer := re.search(r"give --until (\S+Z)", refusal.text):
        postpone(service, offer[1])
    following = str(datetime.fromisoformat(date).date() + timedelta(days=1))
    with just_closed(service, date):
        today = answer(service, "/v1/day")["date"]
        has_closed = service.ask(f"/v1/days/{following}")[0] == 200
    expect(today == following or has_closed, f"{following} to be open, or closed", today)


@known_issue("a time of day is taken for that of whichever date is open")
def test_a_postponement_that_comes_late_leaves_the_next_closing_alone(site):
    service, date, end = ending_in_two_hours(site)
    with just_closed(service, date):
        postpone(service, (end + timedelta(minutes=30)).strftime("%H:%M"))
        ends = datetime.fromisoformat(answer(service, "/v1/day")["ends"])
    expect(ends == end + timedelta(days=1), "the usual end", ends)
