"""Two desks pay files and single payments through a seeded mix of mishaps, and take all advice.

Set KEDGE_SEEDS to a list such as 7,8,9 for other seeds.
"""

import csv
import json
import os
import random
import re
import time
from collections import Counter

import pytest
from desk import ONE, REQUEST, Desk, advice, code, invoices, ledger, payment_file
from rig import LONG, expect, require

SEEDS = os.environ.get("KEDGE_SEEDS", "1,2,3").split(",")
FAULTS = ("none", "held", "unanswered", "killed", "outage", "loss")
# Those after which a command has said all that it will.
FINAL = (None, "payment_rejected", "already_sent")


def windows_file(path, rows):
    text = payment_file(path, rows, "\r\n").read_bytes()
    path.write_bytes("\ufeff".encode() + text.replace(b",", b";"))


def padded_file(path, rows):
    row = {"from": "A", "amount": 1, "currency": "EUR"}
    rows = [
        row | {"to": "X" if it.endswith("typo") else "B", "reference": f"{it}  "} for it in rows
    ]
    path.write_text(json.dumps(rows))


def saved_references(path):
    text = path.read_text(encoding="utf-8-sig")
    rows = json.loads(text) if text.startswith("[") else csv.DictReader(text.splitlines(True))
    return [row["reference"].strip() for row in rows]


class Storm:
    def __init__(self, site, seed):
        self.site, self.random = site, random.Random(seed)
        self.service = site.service(snapshot_every=200_000)
        self.desks = [Desk(site, self.service, name) for name in ("north", "south")]
        self.traps, self.files, self.start = [], 0, 1
        # A desk that has never called cannot follow a recovery.
        require(all(it.start("balance", "B").outcome().ok for it in self.desks), "no answer")

    def settled(self):
        """How often each reference of this round has settled."""
        paid = (each for each in ledger(self.service, self.start) if each["status"] == "settled")
        return Counter(each["reference"].replace("\r\n", "\n").strip() for each in paid)

    def begin_round(self):
        self.service.pay(1, "a gateway's")
        self.start = self.service.seqno + 1

    def release(self):
        while self.traps:
            self.traps.pop().release()

    def suffer(self, desk, words, fault, requests=1):
        """One run's outcome, or what it printed before it was killed."""
        if fault in ("held", "unanswered"):
            at = self.random.randint(1, requests)
            self.traps.append(desk.trapped(*words, at=at, arrives=fault == "unanswered"))
            return self.traps[-1].run.kill()
        run = desk.start("pay", *words, *["--timeout", 1] * (fault == "outage"))
        if fault in ("killed", "outage"):
            time.sleep(self.random.random() * 0.15 * requests)
        if fault == "killed":
            return run.kill()
        if fault == "outage":
            self.service.kill()
            run.outcome()
            self.service.start()
        return run.outcome()

    def lose(self, backup):
        """Every disk goes back to the backup, and each desk does as its halt says."""
        self.service.restore(backup)
        require(self.service.recover_as_advised().ok, "the recovery failed")
        for desk in self.desks:
            halt = desk.start("balance", "B").outcome()
            if accept := re.search(r"follow --once --accept (\w+)", halt.text):
                require(desk.start(*accept[0].split()).outcome().ok, "the loss was not accepted")

    def copy(self, rows):
        """The rows as they come back, and the flags that pay them."""
        cut, self.files = self.random.randrange(1, len(rows)), self.files + 1
        corrected = [row.replace("typo", "corrected") for row in rows]
        rows = self.random.choice([rows, rows, rows, rows[::-1], corrected, rows[:cut], rows[cut:]])
        path = self.site.dir / f"{self.files}.csv"
        self.random.choice([payment_file, windows_file, padded_file])(path, rows)
        channel = self.random.choice([(), (), ("--channel", "one"), ("--channel", "two")])
        return rows, ("--file", path, "--rejected", path.with_suffix(".rejected"), *channel)

    def check(self, rows, words, done, most=1):
        settled = self.settled()
        twice = [row for row, times in settled.items() if times > most]
        expect(not twice, "no row to be paid twice", f"{twice[:3]} after {words}: {done}")
        unpaid = [row for row in rows if settled[row] < most]
        expect(not (done.ok and unpaid), "every row to have settled", f"{unpaid[:3]}: {words}")
        expect(code(done) != "unavailable" or unpaid == rows, "nothing applied", done)
        if code(done) == "payment_rejected":
            saved = saved_references(words[3])
            expect(saved == unpaid, f"{unpaid[:3]} to be saved", saved[:3])

    def finish(self, desk, words, done):
        """Types the advice, until the command has nothing more to say."""
        for _ in range(3):
            if done.json and code(done) in FINAL:
                return done
            flags = () if code(done) == "sequence_conflict" else advice(done.text)
            done = desk.pay(*words, *flags)
        expect(False, "the advice to end the doubt", done)

    def files_round(self, name, faults, size):
        self.begin_round()
        rows = invoices(size, name)
        rows[1], rows[-1] = f"{name}\nHigh Street", f"{name} {self.random.choice(['typo', 'last'])}"
        runs, backup = [], None
        for fault in faults:
            if fault == "loss":
                backup = self.service.back_up(self.site.dir / name)
            desk, other = self.random.sample(self.desks, 2)
            (mine, words), (theirs, beside) = self.copy(rows), self.copy(rows)
            is_at_once = fault != "outage" and self.random.random() < 0.4
            rival = is_at_once and other.start("pay", *beside)
            runs.append((desk, mine, words, self.suffer(desk, words, fault, size // REQUEST + 1)))
            self.check(*runs[-1][1:])
            if rival:
                self.check(theirs, beside, rival.outcome())
            if self.random.random() < 0.5:
                self.release()
        if backup:
            self.lose(backup)
        for desk, mine, words, done in self.random.sample(runs, len(runs)):
            done = desk.pay(*words, *advice(done.text))
            self.release()
            self.check(mine, words, self.finish(desk, words, done))

    def again_round(self, name, fault, size):
        """Each of the two desks pays the file once more."""
        self.begin_round()
        (desk, other), rows = self.random.sample(self.desks, 2), invoices(size, name)
        words = ("--file", payment_file(self.site.dir / f"{name}.csv", rows), "--again")
        require(desk.pay(*words).ok, "the first day")
        backup = fault == "loss" and self.service.back_up(self.site.dir / name)
        done = self.suffer(desk, words, fault, size // REQUEST + 1)
        self.check(rows, words, done, most=2)
        if backup:
            self.lose(backup)
        if self.random.random() < 0.5:
            self.service.as_bank("pay", "--file", payment_file(self.site.dir / "x.csv", [name]))
        theirs = other.pay(*words)
        if anew := re.search(r"--again with the number (\d+)", theirs.text):
            theirs = other.pay(*words, "--sequence", anew[1])
        done = self.finish(desk, words, desk.pay(*words, *advice(done.text)))
        self.release()
        expect(done.ok and theirs.ok, "both to be paid", (done, theirs))
        self.check(rows, words, done, most=3)

    def singles_round(self, faults, *flags):
        """Each is an equal payment, and is due."""
        self.begin_round()
        words, desks = (*ONE, *flags), [self.random.choice(self.desks) for _ in faults]
        backup = "loss" in faults and self.service.back_up(self.site.dir / f"singles{self.start}")
        runs = [(it, self.suffer(it, words, what)) for it, what in zip(desks, faults, strict=True)]
        if backup:
            self.lose(backup)
        told = set()
        for desk, done in self.random.sample(runs, len(runs)):
            # One that is killed may have printed its result first.
            is_told = "results" in done.json and code(done) is None
            if code(done) == "unavailable" or (backup and is_told):
                done = desk.pay(*words, *advice(done.text) * is_told)
            told.add(self.finish(desk, words, done).json["results"][0]["seqno"])
            self.release()
        counts = len(told), self.settled()[""]
        expect(counts == (len(faults),) * 2, f"{len(faults)} told and paid", counts)


@pytest.mark.parametrize("seed", SEEDS)
def test_every_payment_is_made_once(site, seed):
    storm = Storm(site, int(seed))
    choices, mild = storm.random.choices, FAULTS[:4]
    for day, fault in enumerate(storm.random.sample(FAULTS, len(FAULTS))):
        size = REQUEST + 40 if day % 3 == 0 else storm.random.randint(3, 40)
        storm.files_round(f"day {day}", [*choices(mild), fault, *choices(mild)], size)
    require(storm.service.opens(LONG), "the service did not open again")


@pytest.mark.parametrize("seed", SEEDS)
def test_every_equal_payment_that_is_due_is_made(site, seed):
    storm = Storm(site, int(seed))
    mixed, mild = storm.random.sample, FAULTS[:4]
    for day, fault in enumerate(mixed(FAULTS, len(FAULTS))):
        storm.again_round(f"standing {day}", fault, REQUEST + 40 if day % 3 == 0 else 5)
    storm.singles_round(mixed([*mild, *mild, "outage"], 9))
    storm.singles_round(mixed([*mild, "outage"], 5), "--channel", "both")
    storm.singles_round(mixed([*mild, "loss"], 5))
    storm.singles_round(mixed([*mild, "loss"], 5), "--channel", "both")
    require(storm.service.opens(LONG), "the service did not open again")
