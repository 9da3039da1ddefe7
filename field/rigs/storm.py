"""Two desks that pay through a seeded mix of mishaps."""

import csv
import json
import random
import re
import time
from collections import Counter

from rigs.desk import ONE, REQUEST, Desk, advice, code, invoices, ledger, payment_file
from rigs.service import expect, require

# Those after which a command has said all that it will.
FINAL = (None, "payment_rejected")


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


def advised(words, done):
    return words if "--resume" in words else (*words, *advice(done.text))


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

    def copy(self, rows, batch):
        """The rows as they come back, and the flags that pay them."""
        cut, self.files = self.random.randrange(1, len(rows)), self.files + 1
        corrected = [row.replace("typo", "corrected") for row in rows]
        rows = self.random.choice([rows, rows, rows, rows[::-1], corrected, rows[:cut], rows[cut:]])
        path = self.site.dir / f"{self.files}.csv"
        self.random.choice([payment_file, windows_file, padded_file])(path, rows)
        flags = *batch, *self.random.choice([(), (), ("--resume",), ("--resume",)])
        return rows, ("--file", path, "--rejected", path.with_suffix(".rejected"), *flags)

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
            done = desk.pay(*advised(words, done))
        expect(False, "the advice to end the doubt", done)

    def files_round(self, name, faults, size):
        self.begin_round()
        rows = invoices(size, name)
        rows[1], rows[-1] = f"{name}\nHigh Street", f"{name} {self.random.choice(['typo', 'last'])}"
        runs, backup, batch = [], None, ("--batch", name) * (self.files % 4 == 2)
        for fault in faults:
            if fault == "loss":
                backup = self.service.back_up(self.site.dir / name)
            desk, other = self.random.sample(self.desks, 2)
            (mine, words), (theirs, beside) = self.copy(rows, batch), self.copy(rows, batch)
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
            done = desk.pay(*advised(words, done))
            self.release()
            self.check(mine, words, self.finish(desk, words, done))
        self.retry(runs, faults)

    def retry(self, runs, faults):
        """Each desk corrects and pays the rows that it saved, and then runs its file once more."""
        for (desk, _, words, _), fault in zip(runs, faults, strict=True):
            if rows := saved_references(saved := words[3]):
                mended = saved.with_suffix(".mended")
                mended.write_text(re.sub(r"\bX\b", "B", saved.read_text()))
                retry = "--file", mended, "--rejected", saved
                done = self.finish(desk, retry, self.suffer(desk, retry, fault))
                self.release()
                # The other desk's copy of the row may have come first, with other padding.
                if not done.names("id_conflict"):
                    self.check(rows, retry, done)
        for desk, mine, words, _ in runs:
            expect((done := self.finish(desk, words, desk.pay(*words))).ok, "all settled", done)
            self.check(mine, words, done)

    def again_round(self, name, fault, size):
        """Each of the two desks pays the file once more."""
        self.begin_round()
        (desk, other), rows = self.random.sample(self.desks, 2), invoices(size, name)
        file = ("--file", payment_file(self.site.dir / f"{name}.csv", rows), "--batch")
        require(desk.pay(*file, "first").ok, "the first day")
        words = (*file, "second")
        backup = fault == "loss" and self.service.back_up(self.site.dir / name)
        done = self.suffer(desk, words, fault, size // REQUEST + 1)
        self.check(rows, words, done, most=2)
        if backup:
            self.lose(backup)
        if self.random.random() < 0.5:
            self.service.as_bank("pay", "--file", payment_file(self.site.dir / "x.csv", [name]))
        theirs = other.pay(*file, "third")
        done = self.finish(desk, words, desk.pay(*words, *advice(done.text)))
        self.release()
        expect(done.ok and theirs.ok, "both to be paid", (done, theirs))
        self.check(rows, words, done, most=3)

    def singles_round(self, faults):
        """Each is an equal payment, and is due."""
        self.begin_round()
        words, desks = ONE, [self.random.choice(self.desks) for _ in faults]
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
