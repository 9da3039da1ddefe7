"""The last two disasters of a service with sites, in which the survivors may lack something.

They come after the ledger has been collected, so that their losses excuse nothing else.
"""

import contextlib
import csv
import time
from collections.abc import Callable, Iterator

from kedge import NewAccount
from kedge.model import Json
from kedge_checker.clients.gateway import ANSWERED, NO_ANSWER, Teller
from kedge_checker.clients.reread import reread
from kedge_checker.faults import forgery, signers
from kedge_checker.faults.cluster import Node
from kedge_checker.faults.network import between, unsent_data_lost
from kedge_checker.faults.stage import Stage
from kedge_checker.program import PATIENCE, Stalled

BANKS = 5
HALT = "loss_accepted"
TRUE, FALSE = "the account as it was opened", "an account that no one chose"


def strike(stage: Stage, collected: int) -> None:
    """Begins with all nodes stopped. `collected` is the length of the ledger that was collected."""
    stage.mend_archive()
    stage.cluster.start(stage.cluster.nodes)
    with _tellers(stage) as tellers:
        _leave_only_mirrors(stage, tellers, collected)
        _lose_payments(stage, tellers)


@contextlib.contextmanager
def _tellers(stage: Stage) -> Iterator[list[Teller]]:
    site = stage.cluster.site
    tellers = [Teller(site, bank, stage.scratch / "tellers") for bank in site.banks()]
    try:
        yield tellers
    finally:
        for teller in tellers:
            teller.crash()


def _leave_only_mirrors(stage: Stage, tellers: list[Teller], collected: int) -> None:
    """Replicas and spares lose their disks. The last payments are only on the mirrors.

    The files of the mirror that has most are falsified, which must change nothing.
    """
    cluster, name = stage.cluster, "only mirrors are left, and one lies"
    liar, *honest = stage.rng.sample(cluster.mirrors, len(cluster.mirrors))
    victims = cluster.replicas + cluster.spares
    _pay_everywhere(stage, tellers, "before the archive went")
    _wait("the opening to be archived", lambda: _opening_is_archived(stage))
    with stage.fault(name, victims):
        with stage.archive_unmounted():
            paid = _pay_everywhere(stage, tellers, "only on mirrors")
            cluster.kill(honest)
            with cluster.site.operator(cluster.site.replicas) as operator:
                operator.open_accounts([NewAccount(TRUE, tellers[0].bank, "EUR")])
                opened = operator.account(TRUE).as_of
            _wait_for(stage, [liar], opened)
            cluster.kill(victims)
        forged = forgery.falsify_log(liar.data, TRUE.encode(), FALSE.encode())
        stage.note("archive", "the liar's log was falsified", forged, True)
        for node in victims:
            stage.empty(node)
        cluster.start(victims + honest)
        offer = stage.operators.offer()
        report = stage.operators.accept(offer["last"])
    stage.note("archive", "all that an honest mirror had is offered", offer["last"] >= paid, True)
    voters = [node for node in victims if node.name in {each["name"] for each in report["onto"]}]
    cluster.write_off([], voters)
    for teller in tellers:
        _must_follow(stage, teller, name)
    with cluster.site.operator(cluster.site.replicas) as operator:
        for teller in tellers:
            kept = operator.transactions(collected, reference=f"only on mirrors {teller.bank}")
            stage.note("archive", f"{teller.bank}'s payment on the mirrors", len(list(kept)), 1)
        false = [each for each in operator.transactions(collected) if FALSE in str(each)]
        stage.note("archive", "falsified transactions in the ledger", false, [])
    reread(cluster.site, cluster.program, stage.record, name, collected)


def _lose_payments(stage: Stage, tellers: list[Teller]) -> None:
    """Two sites are enough to pay. Two are cut off from all else, pay for a while, and are lost.

    One bank pays there, one pays and crashes, and one only reads. Exactly those three must stop.
    """
    cluster, name = stage.cluster, "lose payments with two sites"
    payer, crasher, reader, *untold = tellers
    told, victims = [payer, crasher, reader], cluster.in_sites("ab")
    stage.operators.change("policy", "--sites-needed", 2)
    kept = _pay_everywhere(stage, tellers, "before the cut")
    with stage.fault(name, victims), contextlib.ExitStack() as silence:
        with stage.archive_unmounted(), stage.partition(between(victims, stage.others(victims))):
            lost = {each.bank: each.insist(f"lost {each.bank}").seqno for each in (payer, crasher)}
            seen = lost | {reader.bank: reader.insist(None).seqno}
            holder = next(node for node in victims if _commit(stage, node) >= max(seen.values()))
            cluster.kill(victims)
            silence.enter_context(unsent_data_lost())
        stage.crash(victims)
        for teller in (crasher, untold[0]):
            teller.crash()
            teller.start()
        for teller in tellers:
            answer = teller.try_once(f"after {name} {teller.bank}").what
            stage.note("following", f"{teller.bank} with two sites lost", answer, NO_ANSWER)
        offer = stage.operators.offer()
        report = stage.operators.accept(offer["last"])
    after = report["completeness"]["loss_accepted"]["after"]
    stage.note(
        "following", "the loss is of the cut alone", kept <= after < min(seen.values()), True
    )
    named = {each["name"]: each["seen"] for each in offer["banks"] if each["seen"] > offer["last"]}
    stage.note("following", "the banks that the dry run names", sorted(named), sorted(seen))

    seated = {each["name"] for each in report["onto"]}
    cluster.write_off(victims, [node for node in cluster.nodes if node.name in seated])
    for teller in untold:
        _must_follow(stage, teller, name)
    for teller in told:
        _must_halt(stage, teller, name)
    _must_list(stage, holder, lost)


def _must_follow(stage: Stage, teller: Teller, after: str) -> None:
    found = teller.insist(f"after {after} {teller.bank}").what
    held = signers.of_certificate(teller.identity)
    due = ANSWERED, signers.of_certificate(stage.cluster.site.identity)
    stage.note("following", f"{teller.bank}, which lost nothing, after {after}", (found, held), due)


def _must_halt(stage: Stage, teller: Teller, after: str) -> None:
    who, reference = f"{teller.bank}, which was told of a loss,", f"after {after} {teller.bank}"
    stage.note("following", f"{who} pays", teller.insist(reference).what, HALT)
    teller.crash()
    teller.start()
    stage.note("following", f"{who} restarts and reads", teller.insist(None).what, HALT)
    with stage.cluster.site.operator(stage.cluster.site.replicas) as operator:
        applied = list(operator.transactions(reference=reference))
    stage.note("following", f"{who} has paid since", applied, [])


def _must_list(stage: Stage, holder: Node, lost: dict[str, int]) -> None:
    """A lost machine returns, finds out by itself what happened, and lists the lost payments."""
    cluster, file = stage.cluster, stage.scratch / "lost.csv"
    cluster.start([holder])

    def listed(*flags: str) -> list[tuple[int, str]]:
        file.unlink(missing_ok=True)
        cluster.program.run("lost", "--data", holder.data, "--csv", file, *flags)
        rows = csv.DictReader(file.read_text("utf-8-sig").splitlines()) if file.exists() else ()
        return [(int(row["seqno"]), row["reference"]) for row in rows if row["reference"]]

    _wait(f"{holder.name} to list what was lost", lambda: bool(listed()))
    due = {bank: (seqno, f"lost {bank}") for bank, seqno in lost.items()}
    stage.note("following", "kedge lost", listed(), sorted(due.values()))
    for bank, payment in due.items():
        stage.note("following", f"kedge lost for {bank}", listed("--bank", bank), [payment])


def _pay_everywhere(stage: Stage, tellers: list[Teller], reference: str) -> int:
    """Returns the last seqno, once every node has it."""
    answers = [teller.insist(f"{reference} {teller.bank}") for teller in tellers]
    if any(answer.what != ANSWERED for answer in answers):
        raise Stalled(f"{reference}: {answers}")
    _wait_for(stage, stage.cluster.nodes, answers[-1].seqno)
    return answers[-1].seqno


def _opening_is_archived(stage: Stage) -> bool:
    status: Json = stage.cluster.site.status(stage.cluster.leader().url)
    return bool(status.get("opening_archived"))


def _commit(stage: Stage, node: Node) -> int:
    return int(stage.cluster.site.status(node.url).get("commit", 0))


def _wait_for(stage: Stage, nodes: list[Node], seqno: int) -> None:
    _wait(f"seqno {seqno} everywhere", lambda: all(_commit(stage, n) >= seqno for n in nodes))


def _wait(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        if time.monotonic() > deadline:
            raise Stalled(f"waited {PATIENCE:.0f} s for {what}")
        time.sleep(0.1)
