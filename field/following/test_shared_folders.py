"""Programs share folders through a seed's mishaps and disasters. What each is told is noted here.

None that was told of a lost payment pays again before a person accepts, and its halt names a seqno
before that payment. Nobody halts without a cause.
"""

import random
import re
import shutil
from contextlib import ExitStack
from dataclasses import dataclass

import pytest

from kedge import Halted, Payment
from rigs.bank_programs import (
    APPROVALS,
    Desk,
    go_back_to,
    image_of,
    recover_approved,
    rolled_back_afterwards,
)
from rigs.mishaps import drafts, pay_once
from rigs.service import LONG, require

PROGRAMS = "command", "python", "gateway"
WHILE_PAYING = None, None, "full disk", "held lock", "read only"
BETWEEN = "copied", "restored", "power cut", "newest certificate", "any certificate"


@dataclass
class Told:
    program: str
    seqno: int
    is_synced: bool
    lost_by: str | None = None
    is_copied: bool = False
    is_forgotten: bool = False

    @property
    def must_halt(self):
        """Nothing anywhere shows a rollback of what the bank's machine has forgotten too."""
        return self.lost_by == "loss" or (self.lost_by and not self.is_forgotten)


class Folder:
    """Two programs that run once for each payment, and a gateway that keeps running."""

    def __init__(self, site, service, name, rng):
        self.site, self.service, self.rng = site, service, rng
        self.desk, self.copy = Desk(service, site.dir / name), site.dir / f"{name}.copy"
        self.state = rng.choice([None, None, self.desk.dir / "own.state"])
        self.told, self.may_halt, self.gateway = [], False, self.new_gateway()
        self.pay("gateway")
        self.suffer("copied", [])

    def new_gateway(self):
        return self.site.enter_context(self.desk.client(state=self.state))

    def answer(self, by, mishap):
        if by != "gateway":
            return pay_once(self.desk, by, self.state, mishap)
        try:
            return {
                "results": [{"seqno": self.gateway.pay([Payment("A", "B", 1, "EUR")])[0].seqno}]
            }
        except Halted as halted:
            return {"error": {"code": halted.code, "message": halted.message}}

    def pay(self, by, mishap=None):
        answer = self.answer(by, mishap)
        lost = [it.seqno for it in self.told if it.program == by and it.must_halt]
        print(self.desk.dir.name, by, mishap, f"has lost {lost}:", answer)
        if not (error := answer.get("error")):
            assert not lost
            is_synced = by != "gateway" and not mishap
            self.told.append(Told(by, answer["results"][0]["seqno"], is_synced))
        elif (mishap, error["code"]) != ("read only", "unavailable"):
            assert self.may_halt and error["code"] in ("loss_accepted", "history_diverged")
            after = int(re.search(r"after seqno (\d+)", error["message"])[1])
            assert all(after < seqno for seqno in lost)
        return not error

    def pay_somehow(self):
        for by in self.rng.sample(PROGRAMS, self.rng.randint(0, 3)):
            self.pay(by, self.rng.choice(WHILE_PAYING))

    def suffer(self, mishap, certificates):
        print(self.desk.dir.name, mishap)
        if mishap == "copied":
            shutil.copytree(self.desk.dir, self.copy, ignore=drafts, dirs_exist_ok=True)
            for it in self.told:
                it.is_copied = not it.is_forgotten
        elif mishap.endswith("certificate"):
            pem = certificates[-1] if "newest" in mishap else self.rng.choice(certificates)
            (draft := self.desk.dir / "next").write_text(pem)
            draft.replace(self.desk.identity)
            self.may_halt |= pem != certificates[-1]
        else:
            self.gateway.close()
            if mishap == "restored":
                shutil.copytree(self.copy, self.desk.dir, dirs_exist_ok=True)
                self.may_halt = True
            else:
                for file in (*self.desk.dir.glob("*.seen"), *self.desk.dir.glob("*.past")):
                    file.write_bytes(bytes(file.stat().st_size))
            for it in self.told:
                it.is_forgotten |= not (it.is_copied if mishap == "restored" else it.is_synced)
            self.gateway = self.new_gateway()

    def lose(self, disaster, after):
        self.may_halt = True
        for it in self.told:
            it.lost_by = it.lost_by or (disaster if it.seqno > after else None)

    def accept(self):
        print(self.desk.dir.name, "accepts")
        self.desk.accept(self.service, *(["--state", self.state] if self.state else []))
        self.told, self.may_halt = [it for it in self.told if not it.lost_by], False


@pytest.mark.parametrize("seed", range(4))
def test_nobody_pays_past_its_own_lost_payment(site, seed):
    service, rng = site.service(**APPROVALS), random.Random(seed)
    folders = [Folder(site, service, name, rng) for name in "abc"]
    certificates = [service.identity.read_text()]
    disasters = rng.sample(["loss", "rollback", "lossless"], 4, counts=[2, 2, 1])
    for number, disaster in enumerate(disasters):
        service.pay(rng.randint(1, 200))
        with ExitStack() as afterwards:
            kept = service.seqno
            if disaster == "rollback":
                afterwards.enter_context(rolled_back_afterwards(service))
            elif disaster == "loss":
                backup = image_of(service, site.dir / f"backup{number}")
            for folder in folders:
                folder.pay_somehow()
                service.pay(rng.randint(0, 100))
        if disaster == "loss":
            go_back_to(service, backup)
        elif disaster == "lossless":
            require(service.opens(LONG), "the replicas are not level")
            recover_approved(service)
        print(disaster, "after", kept)
        certificates.append(service.identity.read_text())
        for folder in folders:
            if disaster != "lossless":
                folder.lose(disaster, kept)
        for folder in folders:
            if rng.random() < 0.3 and number + 1 < len(disasters):
                continue
            for mishap in rng.sample(BETWEEN, 2):
                folder.suffer(mishap, certificates)
                folder.pay_somehow()
            have_paid = [folder.pay(by) for by in PROGRAMS]
            if not all(have_paid) and rng.random() < 0.7:
                folder.accept()
                assert all(folder.pay(by) for by in PROGRAMS)
