"""A bank that makes one call, sleeps through every recovery, and must catch up in one step.

Its client keeps running, since only its own memory takes it past a possible loss.
"""

import shutil

from kedge_checker.clients.gateway import ANSWERED, Teller
from kedge_checker.clients.site import Site
from kedge_checker.faults import signers
from kedge_checker.faults.stage import Stage
from kedge_checker.program import PATIENCE

CHECKPOINT = "checkpoint"


def fall_asleep(stage: Stage) -> Teller:
    """It has the Python client, and `kedge follow` beside a stack of its own."""
    site = stage.cluster.site
    teller = _teller(stage)
    teller.insist(None)
    own = teller.identity.parent.with_name("own stack") / "service.pem"
    own.parent.mkdir()
    shutil.copy(site.identity, own)
    own.with_name(CHECKPOINT).write_text(site.newest_checkpoint(teller.bank))
    stage.followers.once(teller.bank, own, stage.cluster.replicas)
    return teller


def wake(stage: Stage, teller: Teller) -> None:
    """One call and one command, and each must hold today's certificate."""
    due = signers.of_certificate(stage.cluster.site.identity)
    found = teller.try_once(None).what, signers.of_client(teller.identity)
    teller.crash()
    stage.note("following", "the first call of a bank that slept", found, (ANSWERED, due))
    own = teller.identity.parent.with_name("own stack") / "service.pem"
    seen = own.with_name(CHECKPOINT).read_text()
    stage.followers.once(teller.bank, own, stage.cluster.mirrors, "--checkpoint", seen)
    stage.note("following", "kedge follow at a bank that slept", signers.of_certificate(own), due)


def _teller(stage: Stage) -> Teller:
    """It knows the addresses of the service as it was first."""
    site = stage.cluster.first_site
    site = Site(site.keys, site.nodes, [])
    return Teller(site, site.banks()[0], site.keys / "sleeper", PATIENCE)
