"""What a bank is told of a business date."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from rigs.clocks import at_noon
from rigs.guarded import approved, recover, start
from rigs.holds import answer
from rigs.service import LONG, THREE, expect, kedge, known_issue, require, within


def close(service):
    date = answer(service, "/v1/day")["date"]
    require((done := approved(service, "day", "close", date, "--dir", service.office)).ok, done)
    return date


@known_issue("the date moves on before the last block of its closing", always=False)
def test_a_date_that_has_just_closed_is_not_said_to_be_passed_over(site):
    service = start(site, banks=["bank", "other"], snapshot_every=200_000, **at_noon())
    # Their closing takes several blocks.
    rows = [{"id": f"N{it}", "bank": "other", "currency": f"C{it:05}"} for it in range(40_000)]
    for done in range(0, len(rows), 4000):
        answer(service, "/v1/accounts", {"accounts": rows[done : done + 4000]})

    def read_closing(name, date):
        deadline = time.monotonic() + LONG
        with closing(service.connect(name)) as node:
            while node.exchange("/v1/day", None, {})[1].get("date", date) == date:
                require(time.monotonic() < deadline, f"{date} did not close")
            return node.exchange(f"/v1/days/{date}", None, {})

    with ThreadPoolExecutor() as pool:
        for _ in range(6):
            date = answer(service, "/v1/day")["date"]
            readers = [pool.submit(read_closing, name, date) for name in THREE]
            close(service)
            for status, reply in [it.result() for it in readers]:
                expect(status != 404, "the closing, or a 503", reply)
            require(within(LONG, lambda it=date: service.ask(f"/v1/days/{it}")[0] == 200), date)


@known_issue("the pages of a longer statement are left in place")
def test_a_days_statement_leaves_no_page_of_another_day(site):
    service = start(site, **at_noon())
    for payments in 5, 1:
        service.pay(payments)
        date = close(service)
        flags = "--date", date, "--camt053", site.dir / "day.xml", "--page-size", 2
        saved = service.as_bank("statement", "A", *flags, "--timeout", LONG)
        require(saved.ok or payments == 1, saved)
    pages = (it.read_text() for it in site.dir.glob("day*.xml"))
    dates = {re.search(r"<Id>(\d{4}-\d\d-\d\d)-", page)[1] for page in pages}
    expect(dates == {date} or not saved.ok, f"only pages of {date}, or a refusal", dates)


@known_issue("a date is read by seqno, which a loss bars until it is acknowledged")
def test_a_later_dates_statement_is_given_after_a_last_resort_that_lost_nothing(site):
    service = start(site, **at_noon())
    service.pay(10)
    require(service.opens(), "a node lags")
    service.kill(*THREE)
    service.lose_keepers()
    service.start(*THREE)
    service.add_empty_keepers()
    done = recover(service, "--without-keepers", "--accept-loss", "--without-archive")
    require(done.ok, done)
    close(service)
    service.pay(7)
    date = close(service)

    def statement(*flags):
        as_bank = "--dir", service.office, "--as", "bank", "--timeout", LONG
        return kedge("statement", "B", *flags, *as_bank)

    require((whole := statement()).json.get("closing_balance") == 17, whole)
    dated = statement("--date", date)
    expect(len(dated.json.get("movements", [])) == 7, "seven movements", dated)
