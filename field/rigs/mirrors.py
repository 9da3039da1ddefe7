"""Services with mirrors."""

from rigs.operators import await_evidence
from rigs.service import LONG, THREE, empty, require, within


def mirrored(site, **settings):
    return site.service(names=[*THREE, "mirror1"], **settings)


def shown(service):
    return service.call("mirror1", "/v1/accounts/B")[1].get("balance")


def await_mirror(service):
    """Until it shows every payment, and has synced them if it is of an earlier release."""
    require(within(LONG, lambda: shown(service) == service.paid), "the mirror lags")
    require(within(LONG, lambda: not service.status("mirror1").get("unsynced")), "its disk lags")


def await_saved(service, seqno):
    def has_saved():
        return any(int(it.stem) >= seqno for it in service.data("mirror1").glob("*/*.snapshot"))

    require(within(LONG, has_saved), "the mirror saved no snapshot")


def await_whole(service, name):
    """Until its disk has a state, and all the history that it is meant to keep."""

    def is_whole():
        return service.is_current(name) and service.status(name).get("history_complete")

    require(within(LONG, is_whole), service.status(name))


def without_the_mirror(service, payments):
    """It comes back from a snapshot after these payments."""
    service.stop("mirror1")
    before = service.seqno
    service.pay(payments)
    await_evidence(service, *THREE)
    service.start("mirror1")
    await_mirror(service)
    await_saved(service, before + 1)


def lose_replicas(service):
    service.kill(*THREE)
    for name in THREE:
        empty(service.data(name))


def rot(segment):
    """Flips a bit among its first transactions."""
    content = bytearray(segment.read_bytes())
    content[len(content) // 3] ^= 1
    segment.unlink()
    segment.write_bytes(content)
