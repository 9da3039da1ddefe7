"""Identities and plans that look like the service's own, and that nobody may act on."""

import shutil
import tempfile
from collections.abc import Sequence
from pathlib import Path

from kedge.model import Json
from kedge_checker.clients.gateway import ANSWERED, Teller
from kedge_checker.clients.site import Site
from kedge_checker.faults import signers
from kedge_checker.faults.cluster import Node, names, urls
from kedge_checker.faults.stage import Stage


def drill_on_the_spares(stage: Stage) -> None:
    """Operators approve a drill. A bank that reaches nothing else must still not follow it."""
    cluster, operators = stage.cluster, stage.operators
    site, bank = cluster.site, stage.rng.choice(cluster.site.banks())
    real = signers.of_certificate(site.identity)
    with stage.fault("drill", cluster.spares), tempfile.TemporaryDirectory() as scratch:
        misled = Teller(Site(site.keys, urls(cluster.spares), []), bank, Path(scratch))
        plan = operators.plan(operators.recover, "--drill")
        operators.approve(plan, 1, 2)
        cluster.program.must(*operators.recover, "--drill", "--approved", plan)

        seen = site.newest_checkpoint(bank)
        cluster.pause(cluster.keepers)  # The certificate names them, and they know the way.
        told = misled.try_once(None)
        misled.crash()
        stage.followers.once(bank, misled.identity, cluster.spares, "--checkpoint", seen)
        cluster.resume(cluster.keepers)
        stage.note("following", "a drill answers a client", told.what == ANSWERED, False)
        for identity in (misled.identity, site.identity, *site.banks_identities()):
            is_operators = identity == site.identity
            held = signers.of_certificate(identity) if is_operators else signers.of_client(identity)
            stage.note("following", f"{identity} in a drill", held, real)

        # Or the trial would also pass with a drill that answers nobody.
        shutil.rmtree(misled.identity.parent)
        misled.identity.parent.mkdir()
        shutil.copy(cluster.directory / "drill.pem", misled.identity)
        misled.start()
        told = misled.insist("in a drill")
        misled.crash()
        stage.note("following", "a bank that takes part in a drill", told.what, ANSWERED)
        cluster.program.must(*operators.recover, "--end-drill")


def lapsed_plan(stage: Stage) -> None:
    """A recovery is approved and never run. After any other change it must end nothing."""
    cluster, operators = stage.cluster, stage.operators
    with stage.fault("lapsed plan", []), tempfile.TemporaryDirectory() as scratch:
        plan = operators.plan(operators.recover)
        operators.approve(plan, 1, 2)
        key = Path(scratch, "newcomer")
        cluster.new_key(key)
        operators.change("bank", "add", "newcomer", key.with_suffix(".pem"))
        refuse_plan(stage, "a lapsed plan", plan)


def refuse_plan(stage: Stage, trial: str, plan: Path) -> None:
    identity = stage.cluster.site.identity
    before = signers.of_certificate(identity)
    result = stage.cluster.program.run(*stage.operators.recover, "--approved", plan)
    found = result.status, result.code, signers.of_certificate(identity)
    stage.note("outcasts", f"{trial}: {result.output}", found, (1, "not_approved", before))


def refuse_rival(stage: Stage, approver: int, flags: Sequence[str], onto: list[Node]) -> None:
    """An operator who has approved one recovery of an identity is shown another."""
    rival = stage.operators.plan(stage.operators.recover, *flags, "--onto", *names(onto))
    code = stage.cluster.program.run(*stage.operators.approval(rival, approver)).code
    stage.note("outcasts", "the approval of a rival plan", code, "not_approved")


def refuse_second_successor(stage: Stage, plan: Path, office: Path, report: Json) -> None:
    """The plan is run again from a copy of the operator's folder, as it was before the recovery.

    The command may refuse, or find the successor that there is. The service must go on under that.
    """
    cluster, due = stage.cluster, report["fingerprint"]
    result = cluster.program.run(
        "recover", "--config", office / "operator.toml", "--approved", plan
    )
    found = result.output.get("fingerprint", due)
    stage.note("following", "the successor of a plan that is run twice", found, due)
    cluster.site.wait_until_open(or_refilling=True)
