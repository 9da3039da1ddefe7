"""Services with mirrors, and the disasters that leave only those."""

from rigs.operators import await_evidence
from rigs.service import LONG, THREE, empty, expect, require, within

NO_ROOM = "1B"


def mirrored(site, **settings):
    return site.service(names=[*THREE, "mirror1"], **settings)


def shown(service):
    return service.call("mirror1", "/v1/accounts/B")[1].get("balance")


def await_mirror(service):
    """Until it shows every payment, and has synced them: it answers ahead of a slow disk."""
    require(within(LONG, lambda: shown(service) == service.paid), "the mirror lags")
    require(within(LONG, lambda: not service.status("mirror1").get("unsynced")), "its disk lags")


def await_saved(service, seqno):
    def has_saved():
        return any(int(it.stem) >= seqno for it in service.data("mirror1").glob("*/*.snapshot"))

    require(within(LONG, has_saved), "the mirror saved no snapshot")


def await_whole(service, name="mirror1"):
    """Until its disk has a state, and all the history that it is meant to keep."""

    def is_whole():
        return service.is_current(name) and service.status(name).get("history_complete")

    require(within(LONG, is_whole), service.status(name))


def set_budget(service, name, budget):
    settings = service.node(name) / "node.toml"
    settings.write_text(f'disk_budget = "{budget}"\n{settings.read_text()}')


def without_the_mirror(service, payments, budget=NO_ROOM):
    """It comes back from a snapshot after these payments. It fills the gap if it has room."""
    service.stop("mirror1")
    if budget:
        set_budget(service, "mirror1", budget)
    before = service.seqno
    service.pay(payments)
    await_evidence(service, *THREE)
    service.start("mirror1")
    await_mirror(service)
    await_saved(service, before + 1)

    def has_gap():
        """A replica may offer an older snapshot. The gap then opens only as the mirror trims."""
        names = (it.name.split("-") for it in service.data("mirror1").glob("ledger/*.segment"))
        sealed = (map(int, name[:2]) for name in names if name[1] != "open")
        return not any(first <= before + 1 <= last for first, last in sealed)

    require(budget != NO_ROOM or within(LONG, has_gap), "the mirror has no gap")


def lose_replicas(service):
    service.kill(*THREE)
    for name in THREE:
        empty(service.data(name))


def expect_all_kept(service):
    service.start(*THREE)
    recovery = service.recover_as_advised()
    expect(recovery.ok, "a recovery", recovery)
    kept = service.ask("/v1/accounts/B", seconds=LONG)[1].get("balance")
    expect(kept == service.paid, f"{service.paid} payments", kept)
    return recovery


def expect_all_readable(service):
    recovery = expect_all_kept(service)
    expect("history_incomplete" not in str(recovery.json), "no hole", recovery.json["warnings"])
    readable = service.payments_from(1, LONG)
    expect(readable == (service.paid, 200), "all of the history", readable)


def rot(segment):
    """Flips a bit among its first transactions."""
    content = bytearray(segment.read_bytes())
    content[len(content) // 3] ^= 1
    segment.unlink()
    segment.write_bytes(content)
