"""Closings under load, through an election, a recovery, an outage, an upgrade and an import."""

import itertools
import json
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, date, datetime, timedelta

from rigs.clocks import at_noon, clocks_off_by, zone_ending
from rigs.holds import CALLERS, add_payee, answer, decisions, hold, pay, payment
from rigs.imports import import_from, importer
from rigs.service import LONG, expect, kedge, release, require, within
from rigs.upgrading import restart_in_this_release

DAY = 24 * 3600


def today(service):
    return answer(service, "/v1/day")["date"]


def close(service):
    closed = kedge("day", "close", "--dir", service.office, "--timeout", LONG)
    require(closed.ok, closed)
    return closed.json["closed"]


def transactions(service):
    found, seqno = [], 1
    while seqno:
        page = answer(service, f"/v1/transactions?from={seqno}&limit=10000")
        found, seqno = found + page["transactions"], page["next"]
    return found


def added_up(ledger, first, last):
    """The positions for those seqnos, from nothing but the accounts and the payments."""
    owners, opening, paid, held = {}, Counter(), Counter(), Counter()
    for each in ledger[:last]:
        if each["kind"] == "account":
            owners[each["id"]] = each["bank"], each["currency"]
        if each["kind"] not in ("payment", "hold") or each["status"] == "rejected":
            continue
        payer, payee, amount = owners[each["from"]], owners[each["to"]], each["amount"]
        held[payer] += amount * ((each["status"] == "held") - ("held_at" in each))
        if each["status"] == "settled" and each["seqno"] < first:
            opening[payer] -= amount
            opening[payee] += amount
        elif each["status"] == "settled" and payer != payee:
            paid[payer, payee] += amount
    positions, books = [], sorted(set(owners.values()))
    for own in books:
        totals = [
            {"bank": other[0], "paid": paid[own, other], "received": paid[other, own]}
            for other in books
            if paid[own, other] or paid[other, own]
        ]
        sums = {side: sum(it[side] for it in totals) for side in ("paid", "received")}
        closing = opening[own] - sums["paid"] + sums["received"]
        figures = {"opening": opening[own], **sums, "held": held[own], "closing": closing}
        positions.append({"bank": own[0], "currency": own[1], **figures, "with": totals})
    return positions


def expect_closings(service, dates):
    """Just these dates have closed, each with the right figures. Gives their closings."""
    ledger = transactions(service)
    closed = [each["date"] for each in ledger if each["kind"] == "day_closed"]
    expect(closed == dates, f"a closing for each of {dates}", closed)
    days = [answer(service, f"/v1/days/{each}") for each in dates]
    for day in days:
        right = added_up(ledger, day["first"], day["last"])
        expect(day["positions"] == right, right, day)
    for day, following in itertools.pairwise(days):
        expect(following["first"] == day["last"] + 1, f"a day to follow {day}", following)
    return days


@contextmanager
def load(service):
    """Both banks pay each other, and leave holds open. Gives what waits for more of that."""
    rounds, is_over = [], threading.Event()

    def work():
        for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count(1)):
            sent = [payment(f"p{number}.{it}", number + it) for it in range(20)]
            own = payment(f"own{number}", 5) | {"to": "B"}
            held = [hold(f"h{number}", number), hold(f"open{number}", 3)]
            answer(service, "/v1/payments", {"payments": [*sent, own, *held]}, "bank")
            back = payment(f"b{number}", 7 * number) | {"from": "other", "to": "A"}
            answer(service, "/v1/payments", {"payments": [back]}, "other")
            answer(service, "/v1/decisions", decisions([f"h{number}"], number % 3 > 0), "other")
            rounds.append(number)

    def go_on():
        due = len(rounds) + 4
        require(within(LONG, lambda: len(rounds) >= due or working.done()), "payments stopped")

    with ThreadPoolExecutor() as pool:
        working = pool.submit(work)
        try:
            yield go_on
        finally:
            is_over.set()
        working.result()


def test_closings_add_up_through_an_election_and_a_recovery(site):
    service = add_payee(site.service(snapshot_every=100, **at_noon()), 10**12)
    dates, saved = [today(service)], site.dir / "report"
    with load(service) as go_on:
        go_on()
        end = (datetime.now(UTC) + timedelta(seconds=2)).replace(microsecond=0)
        service.operate("policy", "--time-zone", zone_ending(dates[0], end))
        expect(within(LONG, lambda: today(service) > dates[0]), "the date to end", dates)
        go_on()
        service.kill(leader := service.leader())
        dates.append(close(service))
        service.start(leader)
        go_on()
        require(service.as_bank("day", "report", dates[0], "--out", saved).ok, "no report")
        require((recovery := service.recover()).ok, recovery)
        go_on()
        dates.append(close(service))
        go_on()
    days = expect_closings(service, dates)
    require(all(day["positions"][0]["held"] and day["positions"][1]["paid"] for day in days), days)
    after = answer(service, f"/v1/transactions/{days[0]['last'] + 1}")["time"]
    expect(datetime.fromisoformat(after) >= end, f"no closing before {end}", after)

    for place, bank in enumerate(CALLERS):
        own = answer(service, f"/v1/days/{dates[0]}", caller=bank)
        expect(own == days[0] | {"positions": [days[0]["positions"][place]]}, "only its own", own)
        others = days[0]["last"] + 2 - place
        for path in f"/v1/transactions/{others}", f"/v1/transactions/{others}/receipt":
            status, _ = service.ask(path, caller=CALLERS[bank])
            expect(status == 404, f"{path} to be hidden from {bank}", status)
        page = answer(service, f"/v1/transactions?from={days[0]['last']}&kinds=all", caller=bank)
        kinds = {each["kind"] for each in page["transactions"]}
        expect(kinds.isdisjoint({"position", "day_closed"}), "no new kind in a feed", kinds)

    def verify():
        return kedge("verify", "--identity", service.identity, saved)

    expect(verify().names("save it again"), "a retired key's word to prove nothing", verify())
    report = service.as_bank("day", "report", dates[0], "--out", saved)
    expect(verify().json.get("closing") == report.json, report, verify())
    forged = json.loads(saved.read_text())
    forged["closing"]["positions"][0]["paid"] -= 1
    saved.write_text(json.dumps(forged))
    expect(verify().names("receipt_invalid"), "other figures to be refused", verify())
    service.stop()
    expect((audit := service.offline("audit", service.data("keeper1"))).ok, "an audit", audit)


def test_an_idle_ledger_closes_one_date_after_a_long_outage(site):
    service = add_payee(site.service(**at_noon()), 100)
    pay(service, [payment("before", 9)])
    first = date.fromisoformat(today(service))
    service.stop()
    with clocks_off_by(f"+{3 * DAY}"):
        service.start()
    dates = [str(first + timedelta(days=count)) for count in range(4)]
    expect(within(LONG, lambda: today(service) == dates[3]), dates[3], today(service))
    expect_closings(service, dates[:1])
    for unclosed in dates[1:]:
        status, reply = service.ask(f"/v1/days/{unclosed}")
        expect(status == 404, f"no closing of {unclosed}", reply)
    passed_over = kedge("day", "close", dates[1], "--dir", service.office, "--timeout", LONG)
    expect(passed_over.names("has no closing"), "no word that it has closed", passed_over)


def test_the_first_day_after_an_upgrade_opens_with_the_balances(site):
    with release("0.5.0"):
        service = add_payee(site.service(), 100)
    pay(service, [payment("before", 9), hold("open", 5)])
    restart_in_this_release(service)
    require(within(LONG, lambda: service.ask("/v1/day")[0] == 200), "no business date")
    pay(service, [payment("after", 2)])
    last = close(service)
    # The upgrade may have been just before midnight.
    closed = [each["date"] for each in transactions(service) if each["kind"] == "day_closed"]
    days = expect_closings(service, [*closed[:-1], last])
    openings = [each["opening"] for each in days[0]["positions"]]
    expect(openings == [-9, 9], "the balances from before", openings)


def test_an_import_of_an_earlier_format_takes_its_own_rule(site):
    folder, settings = site.dir / "history", at_noon()
    with release("0.5.0"):
        require((made := kedge("synth", "--dir", folder, "--size", "1MB")).ok, made)
    service = importer(site, folder / "data", **settings)
    service.start(*service.keepers)
    expect((imported := import_from(service, folder / "service.pem")).ok, "an import", imported)
    policy = kedge("policy", "--dir", service.office, "--timeout", LONG).json
    expect(policy.get("time_zone") == settings["time_zone"], settings, policy)
    last = close(service)
    closed = [each["date"] for each in transactions(service) if each["kind"] == "day_closed"]
    days = expect_closings(service, [*closed[:-1], last])
    require(any(each["opening"] for each in days[0]["positions"]), days)
