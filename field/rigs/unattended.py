"""A service that recovers by itself, and a bank that follows it."""

import shutil

from rigs.keepers import counts
from rigs.operators import killed_recovery
from rigs.service import KEEPERS, LONG, THREE, kedge, require, within

SPARES = ("spare1", "spare2", "spare3")
# Replicas that hear each other are given 15 s more, so no stall of the machine starts a recovery.
RECOVER_AFTER = "3s"


def standing_by(site, names=(*THREE, *SPARES), **settings):
    """An open service that has taken payments. Its bank has a certificate of its own."""
    sites = names if isinstance(names, dict) else dict.fromkeys(names)
    names = sites | dict.fromkeys(KEEPERS)
    service = site.service(names=names, recover_after=RECOVER_AFTER, **settings)
    service.pay(5)
    require(within(LONG, lambda: all(counts(service, name) for name in KEEPERS)), "no keepers")
    require(service.opens(LONG), "the nodes are not all current")
    service.identity = shutil.copy(service.identity, site.dir / "bank.pem")
    return service


def pay_as_bank(service):
    """One payment by the bank's own client, which replaces `service.identity` as it follows."""
    flags = ["--identity", service.identity, "--timeout", LONG]
    paid = service.as_bank(
        "pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR", *flags
    )
    require(paid.ok, f"the bank could not pay: {paid}")
    service.paid, service.seqno = service.paid + 1, paid.json["results"][0]["seqno"]


def roles(service):
    """The names of the replicas and of the spares, as the operator's own certificate finds them."""
    listed = kedge("directory", "--dir", service.office, "--timeout", LONG)
    require(listed.ok, f"directory: {listed}")
    return tuple({node["name"] for node in listed.json[role]} for role in ("replicas", "spares"))


def has_alarm(service, words):
    running = filter(service.is_running, service.names)
    return any(
        words in alarm for name in running for alarm in service.status(name).get("alarms", [])
    )


def await_spares(service, names):
    def stands_by(name):
        return service.is_current(name) and service.status(name).get("role") == "spare"

    for name in names:
        require(within(LONG, lambda name=name: stands_by(name)), f"{name}: {service.log(name)}")


def fence_every_keeper(service):
    """By a recovery that is then killed. One does without a keeper that is slow to answer."""

    def are_fenced():
        killed_recovery(service, "fence")
        return all(service.status(name).get("keeper", {}).get("fenced") for name in KEEPERS)

    require(within(LONG, are_fenced), "not all are fenced")
