"""The last disaster: every disk is lost, and the archive and the certificate are all there is.

It comes after the ledger has been collected, so that the loss it may cause excuses nothing else.
"""

import itertools
import re
import time
from typing import NamedTuple

from kedge import Client, NewAccount, Payment, Refused
from kedge.model import Json
from kedge_checker import digests
from kedge_checker.clients.collect import read_stretch
from kedge_checker.clients.reread import reread
from kedge_checker.faults.stage import Stage
from kedge_checker.program import Stalled
from kedge_checker.record import ARCHIVE_LAG, Refusal, TotalLoss

NAME = "every disk is lost"
REQUEST = 50


class Paid(NamedTuple):
    end: float
    seqnos: range
    digest: int


def lose_every_disk(stage: Stage, collected: int) -> None:
    """Begins with all nodes stopped. `collected` is the length of the ledger that was collected."""
    cluster, site = stage.cluster, stage.cluster.site
    stage.mend_archive()
    cluster.start(cluster.nodes)
    with site.client(site.banks()[0], site.replicas) as payer:
        paid = _pay(stage, site.banks()[0], payer)
    with stage.fault(NAME, cluster.nodes):
        struck = time.monotonic()
        stage.crash(cluster.nodes, power_loss_share=1)
        for node in stage.others(cluster.keepers) + cluster.former:
            stage.empty(node)
        stage.replace_keepers_disks()
        recover = ["cluster", "recover", "--dir", cluster.directory]
        stage.record.add(Refusal("too_few_keepers", cluster.program.run(*recover).output))
        recover.append("--without-keepers")
        refusal = cluster.program.run(*recover).output
        stage.record.add(Refusal("too_few_ledgers", refusal))
        offer = re.search(r"--accept-loss-after (\d+)", refusal.get("error", {}).get("message", ""))
        if not offer:
            raise Stalled(f"{NAME}: no way back is named by {refusal}")
        after = int(offer[1])
        report = cluster.program.must(*recover, "--accept-loss-after", after)
    stage.followers.catch_up(NAME, report["fingerprint"], ["loss_accepted"])
    stage.outcasts.try_recovered(report)
    _note(stage, paid, struck, after, report, collected)
    reread(site, cluster.program, stage.record, NAME, collected)


def _note(
    stage: Stage, paid: list[Paid], struck: float, after: int, report: Json, collected: int
) -> None:
    """Records what became of the last payments, and what the service says of its loss."""
    site = stage.cluster.site
    with site.operator(site.replicas) as operator:
        recorded = operator.recoveries()[-1]
    kept = read_stretch(site, site.replicas[0], range(collected + 1, after + 1))
    payments = [
        (struck - each.end, each.seqnos[-1], len(each.seqnos), _is_among(each, kept, collected + 1))
        for each in paid
    ]
    told = _page_beyond(stage, site.banks()[0], after)
    stage.record.add(TotalLoss(after, report, recorded, told, payments))


def _pay(stage: Stage, bank: str, payer: Client) -> list[Paid]:
    """Pays slowly, so that some payments reach the archive sealed, some unsealed and some not."""
    site = stage.cluster.site
    with site.operator(site.replicas) as operator:
        operator.open_accounts([NewAccount(name, bank, "EUR", 10**9) for name in ("last", "end")])
    seconds = ARCHIVE_LAG + stage.rng.uniform(2, 6)
    paid: list[Paid] = []
    for number in itertools.count():
        payments = [Payment("last", "end", n + 1, "EUR", f"{number}/{n}") for n in range(REQUEST)]
        body = {"channel": "last", "sequence": number + 1}
        sent = [payment.to_json() for payment in payments]
        results = payer.call("/v1/payments", body | {"payments": sent}).json()["results"]
        seqnos = range(results[0]["seqno"], results[-1]["seqno"] + 1)
        paid.append(Paid(time.monotonic(), seqnos, _digest(sent, results)))
        if paid[-1].end > paid[0].end + seconds:
            break
        stage.linger(0, 0.1)
    return paid


def _is_among(paid: Paid, kept: list[Json], first: int) -> bool:
    found = kept[paid.seqnos.start - first : paid.seqnos.stop - first]
    payments = [each for each in found if each["kind"] == "payment"]
    return _digest(payments, payments) == paid.digest


def _digest(payments: list[Json], results: list[Json]) -> int:
    return digests.of_outcomes(results, digests.of_terms(payments))


def _page_beyond(stage: Stage, bank: str, after: int) -> Json:
    """What a bank is told when it reads on from where it had been."""
    site = stage.cluster.site
    with site.client(bank, site.replicas) as reader:
        try:
            reader.page(after + 2)
        except Refused as refusal:
            return {"code": refusal.code, "after": getattr(refusal, "after", None)}
    return {}
