"""The last disaster of a service with sites, in which acknowledged payments are really lost.

It comes after the ledger has been collected, so that its loss excuses nothing else.
"""

import contextlib
from functools import partial
from typing import Unpack

from kedge import Client
from kedge.model import Filter, Json
from kedge_checker.clients.gateway import ANSWERED, NO_ANSWER, Teller
from kedge_checker.clients.reread import reread
from kedge_checker.clients.site import wait_for
from kedge_checker.faults import signers
from kedge_checker.faults.cluster import Node
from kedge_checker.faults.network import between, unsent_data_lost
from kedge_checker.faults.stage import Stage
from kedge_checker.lost_list import SOUND, LostList
from kedge_checker.program import Stalled

BANKS = 5
HALT = "loss_accepted"
REAL_LOSS = "lose payments with two sites and every keeper"


def strike(stage: Stage, collected: int) -> None:
    """Begins with all nodes stopped. `collected` is the length of the ledger that was collected."""
    stage.mend_archive()
    stage.cluster.start(stage.cluster.nodes)
    site = stage.cluster.site
    tellers = [Teller(site, bank, stage.scratch / "tellers") for bank in site.banks()]
    try:
        _lose_payments(stage, tellers)
        reread(stage.cluster.site, stage.cluster.program, stage.record, REAL_LOSS, collected)
    finally:
        for teller in tellers:
            teller.crash()


def _lose_payments(stage: Stage, tellers: list[Teller]) -> None:
    cluster, victims = stage.cluster, stage.cluster.in_sites("ab")
    loss, side = RealLoss(stage, tellers), victims + cluster.keepers
    with stage.fault(REAL_LOSS, side), contextlib.ExitStack() as silence:
        with stage.archive_unmounted(), stage.partition(between(side, stage.others(side))):
            loss.pay()
            replicas = [node for node in victims if node in cluster.replicas]
            _wait_for_commit(stage, replicas, max(loss.seen.values()))
            cluster.kill(side)
            silence.enter_context(unsent_data_lost())
        stage.crash(side)
        stage.replace_keepers_disks()
        seated = {each["name"] for each in loss.accept()["onto"]}
    cluster.write_off(victims, [node for node in cluster.nodes if node.name in seated])
    loss.exactly_the_told_must_halt()
    for holder in replicas:
        _must_list(stage, holder, loss.paid)
    for node in cluster.replicas + cluster.spares:
        _must_give(stage, f"kedge lost on {node.name}", _listed(stage, node), [])


class RealLoss:
    """Two sites and the keepers are cut off from all else, pay for a while, and are lost.

    One bank pays there, one pays and crashes, and one only reads. Those three must stop, and so
    must one that crashes having lost nothing, which it cannot know. No other may.
    """

    def __init__(self, stage: Stage, tellers: list[Teller]) -> None:
        self._stage = stage
        self._told, self._untold = tellers[:3], tellers[3:]
        # A person accepts the earlier loss, or a teller that restarts would halt over that one.
        for teller in tellers:
            stage.followers.accept(teller.bank, teller.identity)
        self._kept = _pay_everywhere(stage, tellers, "before the cut")

    def pay(self) -> None:
        """While the sites are cut off."""
        *payers, reader = self._told
        self.paid = {each.bank: each.insist(f"lost {each.bank}").seqno for each in payers}
        self.seen = self.paid | {reader.bank: reader.insist(None).seqno}

    def accept(self) -> Json:
        """Once they are lost. Returns the recovery's report."""
        stage = self._stage
        for teller in (self._told[1], self._untold[0]):
            teller.crash()
            teller.start()
        for teller in self._told + self._untold:
            answer = teller.try_once(f"after {REAL_LOSS} {teller.bank}").what
            stage.note("following", f"{teller.bank} with two sites lost", answer, NO_ANSWER)
        offer = stage.operators.offer()
        report = stage.operators.take_the_last_resort()
        after = report["completeness"]["loss_accepted"]["after"]
        of_the_cut = self._kept <= after < min(self.seen.values())
        stage.note("following", "the loss is of the cut alone", of_the_cut, True)
        named = sorted(each["name"] for each in offer["banks"] if each["seen"] > after)
        stage.note("following", "the banks that the dry run names", named, sorted(self.seen))
        return report

    def exactly_the_told_must_halt(self) -> None:
        restarted, *running = self._untold
        for teller in running:
            _must_follow(self._stage, teller, REAL_LOSS)
        for teller in (*self._told, restarted):
            _must_halt(self._stage, teller, REAL_LOSS, self._kept)


def _must_follow(stage: Stage, teller: Teller, after: str) -> None:
    found = teller.insist(f"after {after} {teller.bank}").what
    held = signers.of_client(teller.identity)
    due = ANSWERED, signers.of_certificate(stage.cluster.site.identity)
    stage.note("following", f"{teller.bank}, which lost nothing, after {after}", (found, held), due)


def _search(operator: Client, start: int, **only: Unpack[Filter]) -> list[Json]:
    """It keeps nothing that a loss could undo."""
    identity = operator.recoveries()[-1]["fingerprint"]
    return list(operator.transactions(start, reconciled=identity, **only))


def _must_halt(stage: Stage, teller: Teller, after: str, since: int) -> None:
    who, reference = (
        f"{teller.bank}, which may have been told of a loss,",
        f"after {after} {teller.bank}",
    )
    stage.note("following", f"{who} pays", teller.insist(reference).what, HALT)
    teller.crash()
    teller.start()
    stage.note("following", f"{who} restarts and reads", teller.insist(None).what, HALT)
    with stage.cluster.site.operator(stage.cluster.site.replicas) as operator:
        applied = _search(operator, since, reference=reference)
    stage.note("following", f"{who} has paid since", applied, [])


def _must_list(stage: Stage, holder: Node, lost: dict[str, int]) -> None:
    """A lost machine returns, finds out by itself what happened, and lists the lost payments."""
    cluster = stage.cluster
    cluster.start([holder])
    wait_for(f"{holder.name} to list what was lost", lambda: bool(_listed(stage, holder).payments))
    due = {bank: (seqno, f"lost {bank}") for bank, seqno in lost.items()}
    _must_give(stage, "kedge lost", _listed(stage, holder), sorted(due.values()))
    for bank, payment in due.items():
        _must_give(
            stage, f"kedge lost for {bank}", _listed(stage, holder, "--bank", bank), [payment]
        )
    stage.must_alarm(holder, "as the operators accepted", serves=False)
    cluster.kill([holder])


def _listed(stage: Stage, node: Node, *flags: str) -> LostList:
    return LostList.of(stage.cluster.program, node.data, stage.scratch / "lost.csv", *flags)


def _must_give(stage: Stage, what: str, listed: LostList, due: list[tuple[int, str]]) -> None:
    stage.note("following", what, listed.payments, due)
    stage.note("following", f"how {what} ends", listed.ending, SOUND)


def _pay_everywhere(stage: Stage, tellers: list[Teller], reference: str) -> int:
    """Returns the last seqno, once every node has it."""
    answers = [teller.insist(f"{reference} {teller.bank}") for teller in tellers]
    if any(answer.what != ANSWERED for answer in answers):
        raise Stalled(f"{reference}: {answers}")
    _wait_for_commit(stage, stage.cluster.nodes, answers[-1].seqno)
    return answers[-1].seqno


def _has_stored(stage: Stage, node: Node, seqno: int) -> bool:
    status = stage.cluster.site.status(node.url)
    return int(status.get("commit", 0) - status.get("unsynced", 0)) >= seqno


def _wait_for_commit(stage: Stage, nodes: list[Node], seqno: int) -> None:
    """Until it is on their disks, since a follower may apply what it has yet to sync."""
    for node in nodes:
        wait_for(f"seqno {seqno} on {node.name}", partial(_has_stored, stage, node, seqno))
