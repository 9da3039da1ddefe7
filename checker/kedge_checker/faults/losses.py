"""The last two disasters of a service with sites, in which the survivors may lack something.

They come after the ledger has been collected, so that their losses excuse nothing else.
"""

import contextlib
from typing import Unpack

from kedge import Client, NewAccount
from kedge.model import Filter, Json
from kedge_checker.clients.gateway import ANSWERED, NO_ANSWER, Teller
from kedge_checker.clients.reread import reread
from kedge_checker.clients.site import wait_for
from kedge_checker.faults import forgery, signers
from kedge_checker.faults.cluster import Node
from kedge_checker.faults.network import between, unsent_data_lost
from kedge_checker.faults.stage import Stage
from kedge_checker.lost_list import SOUND, LostList
from kedge_checker.program import Stalled

BANKS = 5
HALT = "loss_accepted"
ONLY_MIRRORS, REAL_LOSS = "only mirrors are left, and one lies", "lose payments with two sites"
ON_MIRRORS = "only on mirrors"
TRUE, FALSE = "the account as it was opened", "an account that no one chose"


def strike(stage: Stage, collected: int) -> None:
    """Begins with all nodes stopped. `collected` is the length of the ledger that was collected."""
    stage.mend_archive()
    stage.cluster.start(stage.cluster.nodes)
    tellers = hire_tellers(stage)
    try:
        _leave_only_mirrors(stage, tellers, collected)
        _lose_payments(stage, tellers)
    finally:
        for teller in tellers:
            teller.crash()


def hire_tellers(stage: Stage) -> list[Teller]:
    site = stage.cluster.site
    return [Teller(site, bank, stage.scratch / "tellers") for bank in site.banks()]


def _leave_only_mirrors(stage: Stage, tellers: list[Teller], collected: int) -> None:
    """Replicas and spares lose their disks. The last payments are only on the mirrors.

    The files of the mirror that has most are falsified, which must change nothing.
    """
    cluster, name = stage.cluster, ONLY_MIRRORS
    liar, *honest = stage.rng.sample(cluster.mirrors, len(cluster.mirrors))
    victims = cluster.replicas + cluster.spares
    pay_everywhere(stage, tellers, "before the archive went")
    wait_for("the opening to be archived", lambda: _opening_is_archived(stage))
    with stage.fault(name, victims):
        with stage.archive_unmounted():
            paid = pay_everywhere(stage, tellers, ON_MIRRORS)
            cluster.kill(honest)
            _wait_for_commit(stage, [liar], open_the_account_to_falsify(stage, tellers[0].bank))
            cluster.kill(victims)
        forged = forgery.falsify_log(liar.data, TRUE.encode(), FALSE.encode())
        stage.note("archive", "the liar's log was falsified", forged, True)
        for node in victims:
            stage.empty(node)
        cluster.start(victims + honest)
        report = recover_from_mirrors(stage, paid)
    voters = [node for node in victims if node.name in {each["name"] for each in report["onto"]}]
    cluster.write_off([], voters)
    must_keep_what_mirrors_had(stage, tellers, collected)
    reread(cluster.site, cluster.program, stage.record, name, collected)


def open_the_account_to_falsify(stage: Stage, bank: str) -> int:
    with stage.cluster.site.operator(stage.cluster.site.replicas) as operator:
        operator.open_accounts([NewAccount(TRUE, bank, "EUR")])
        return operator.account(TRUE).as_of


def recover_from_mirrors(stage: Stage, paid: int, *flags: object) -> Json:
    offer = stage.operators.offer()
    archived = max(each["last"] for each in offer["sources"] if each["kind"] == "archive")
    found = archived < paid <= offer["last"]
    stage.note("archive", "all that an honest mirror alone had is offered", found, True)
    return stage.operators.accept(offer["last"], *flags)


def must_keep_what_mirrors_had(stage: Stage, tellers: list[Teller], collected: int) -> None:
    for teller in tellers:
        _must_follow(stage, teller, ONLY_MIRRORS)
    with stage.cluster.site.operator(stage.cluster.site.replicas) as operator:
        for teller in tellers:
            reference = f"{ON_MIRRORS} {teller.bank}"
            kept = _search(operator, collected, reference=reference)
            stage.note("archive", f"{teller.bank}'s payment on the mirrors", len(kept), 1)
        since = _search(operator, collected)
        false = [each for each in since if FALSE in str(each)]
        stage.note("archive", "falsified transactions in the ledger", false, [])


def _lose_payments(stage: Stage, tellers: list[Teller]) -> None:
    cluster, victims = stage.cluster, stage.cluster.in_sites("ab")
    loss = RealLoss(stage, tellers)
    with stage.fault(REAL_LOSS, victims), contextlib.ExitStack() as silence:
        with stage.archive_unmounted(), stage.partition(between(victims, stage.others(victims))):
            loss.pay()
            replicas = [node for node in victims if node in cluster.replicas]
            _wait_for_commit(stage, replicas, max(loss.seen.values()))
            cluster.kill(victims)
            silence.enter_context(unsent_data_lost())
        stage.crash(victims)
        seated = {each["name"] for each in loss.accept()["onto"]}
    cluster.write_off(victims, [node for node in cluster.nodes if node.name in seated])
    loss.exactly_the_told_must_halt()
    for holder in replicas:
        _must_list(stage, holder, loss.paid)
    for node in cluster.nodes:
        if node not in victims:
            _must_give(stage, f"kedge lost on {node.name}", _listed(stage, node), [])


class RealLoss:
    """Two sites are enough to pay. Two are cut off from all else, pay for a while, and are lost.

    One bank pays there, one pays and crashes, and one only reads. Those three must stop, and so
    must one that crashes having lost nothing, which it cannot know. No other may.
    """

    def __init__(self, stage: Stage, tellers: list[Teller]) -> None:
        self._stage = stage
        self._told, self._untold = tellers[:3], tellers[3:]
        # A person accepts the earlier loss, or a teller that restarts would halt over that one.
        for teller in tellers:
            stage.followers.accept(teller.bank, teller.identity)
        stage.operators.change("policy", "--sites-needed", 2)
        self._kept = pay_everywhere(stage, tellers, "before the cut")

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
        report = stage.operators.accept(offer["last"])
        after = report["completeness"]["loss_accepted"]["after"]
        of_the_cut = self._kept <= after < min(self.seen.values())
        stage.note("following", "the loss is of the cut alone", of_the_cut, True)
        named = sorted(each["name"] for each in offer["banks"] if each["seen"] > offer["last"])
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


def pay_everywhere(stage: Stage, tellers: list[Teller], reference: str) -> int:
    """Returns the last seqno, once every node has it."""
    answers = [teller.insist(f"{reference} {teller.bank}") for teller in tellers]
    if any(answer.what != ANSWERED for answer in answers):
        raise Stalled(f"{reference}: {answers}")
    _wait_for_commit(stage, stage.cluster.nodes, answers[-1].seqno)
    return answers[-1].seqno


def _opening_is_archived(stage: Stage) -> bool:
    status: Json = stage.cluster.site.status(stage.cluster.leader().url)
    return bool(status.get("opening_archived"))


def _stored(stage: Stage, node: Node) -> int:
    status = stage.cluster.site.status(node.url)
    return int(status.get("commit", 0) - status.get("unsynced", 0))


def _wait_for_commit(stage: Stage, nodes: list[Node], seqno: int) -> None:
    """Until it is on their disks, since a follower may apply what it has yet to sync."""
    wait_for(f"seqno {seqno} everywhere", lambda: all(_stored(stage, n) >= seqno for n in nodes))
