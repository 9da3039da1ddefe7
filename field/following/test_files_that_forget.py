"""Whatever befalls a bank's files, a program that was told of a lost payment makes no other.

Each seed gives every folder its own programs and mishaps. What each program was told is noted here,
outside the folders.
"""

import random
import re
import shutil
from contextlib import nullcontext

import pytest

from rigs.bank_programs import (
    APPROVALS,
    Desk,
    checkpoint_of,
    forgetting,
    go_back_to,
    image_of,
    pays,
    running,
)
from rigs.mishaps import RECORD_BYTES, drafts, pay_once
from rigs.service import require

FOLDERS = 4


class Program:
    """One that runs once for each payment, beside a gateway that keeps running."""

    def __init__(self, site, service, name, rng):
        self.desk = Desk(service, site.dir / name)
        self.gateway = running(site, self.desk)
        self.state, self.rng = rng.choice([None, None, self.desk.dir / "own.state"]), rng
        require("results" in self.pay(), "no payment")
        self.image = shutil.copytree(self.desk.dir, site.dir / f"{name}.image", ignore=drafts)

    def pay(self, mishap=None):
        with forgetting(self.desk.dir) if mishap == "unstored" else nullcontext():
            return pay_once(self.desk, self.rng.choice(["command", "python"]), self.state, mishap)

    def suffer(self, mishap, followed_to):
        """`followed_to` is the certificate of a stack that lost nothing."""
        match mishap:
            case "restored":
                shutil.copytree(self.image, self.desk.dir, dirs_exist_ok=True)
            case "power cut":
                for record in self.desk.dir.glob("*.seen"):
                    record.write_bytes(bytes(RECORD_BYTES))
            case "swapped certificate":
                shutil.copy(followed_to, self.desk.dir / "next.pem").replace(self.desk.identity)
            case "gateway calls":
                pays(self.gateway)


def pay_through(programs, mishaps, rng):
    """Each mishap befalls some program. Gives the seqno that each is told of."""
    mishaps = rng.sample(mishaps, len(mishaps))
    return {
        it: it.pay(mishap)["results"][0]["seqno"]
        for it, mishap in zip(programs, mishaps, strict=True)
    }


@pytest.mark.parametrize("seed", range(3))
def test_after_an_approved_loss_nobody_who_was_told_pays_until_a_person_accepts(site, seed):
    service, rng = site.service(**APPROVALS), random.Random(seed)
    programs = [Program(site, service, f"desk{number}", rng) for number in range(FOLDERS)]
    stack, kept = Desk(service, site.dir / "stack"), checkpoint_of(service)
    backup = image_of(service, site.dir / "backup")
    balance = service.balance()
    for each in programs:
        assert each.pay("read only").get("error", {}).get("code") == "unavailable"
    assert service.balance() == balance, "a folder that can store nothing has paid"
    told = pay_through(programs, [None, "full disk", "held lock", "unstored"], rng)
    go_back_to(service, backup)
    require(stack.run("follow", "--once", "--checkpoint", kept).ok, "the stack did not follow")

    mishaps = ["restored", "power cut", "swapped certificate", "gateway calls"]
    for each, lost in told.items():
        for mishap in rng.sample(mishaps, len(mishaps)):
            each.suffer(mishap, stack.identity)
            halt = each.pay().get("error", {})
            assert halt.get("code") == "loss_accepted", (each.desk.dir, mishap, halt)
            assert int(re.search(r"after seqno (\d+)", halt["message"])[1]) < lost
        each.desk.accept(service, *(["--state", each.state] if each.state else []))
        assert "results" in each.pay()


@pytest.mark.parametrize("seed", range(2))
def test_neither_a_full_disk_nor_a_held_lock_hides_a_rollback(site, seed):
    service, rng, nodes = site.service(), random.Random(seed), site.dir / "office/nodes"
    programs = [Program(site, service, f"desk{number}", rng) for number in range(FOLDERS)]
    service.stop()
    images = shutil.copytree(nodes, site.dir / "images")
    service.start()
    pay_through(programs, ["full disk", "held lock"] * 2, rng)
    service.stop()
    shutil.rmtree(nodes)
    shutil.copytree(images, nodes)
    service.start()
    service.pay(50)

    for each in programs:
        pays(each.gateway)
        assert each.pay().get("error", {}).get("code") == "history_diverged", each.desk.dir
