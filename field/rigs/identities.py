"""Identities that have ended, and the recoveries that end them."""

from rigs.operators import (
    planned,
)
from rigs.service import KEEPERS, LONG, THREE, expect, require, within

NEW = ("spare1", "spare2", "spare3")
# A roll call that may be held at all is over in about a second.
WATCH = 6
TWO_OPERATORS = {"operators": 3, "operators_needed": 2}


def answering(service, names=THREE):
    return [name for name in names if service.call(name, "/v1/accounts/B")[0] == 200]


def bring_back(service, *names, keepers=KEEPERS[:3]):
    """Lost replicas return, after the keepers without which they could do no harm."""
    service.take_keepers_back(keepers)
    service.await_keepers()
    service.start(*names)


def expect_shut(service, *names, keepers=KEEPERS[:3]):
    """These lost replicas and keepers return, and find only the archive."""
    service.lose_keepers()
    bring_back(service, *names, keepers=keepers)
    stale = within(WATCH, lambda: answering(service, names))
    expect(not stale, "no answer under the ended identity", stale)
    assert within(LONG, lambda: all(service.status(n).get("state") == "recovering" for n in names))


def expect_to_hear_of_the_end(service):
    """They may reopen first, since no restart waits for the archive."""

    def has_heard():
        return any("has gone on as" in service.log(name) for name in THREE)

    expect(within(LONG, has_heard), "the notice to be heeded", service.status("replica1"))
    expect(within(LONG, lambda: not answering(service)), "no more answers", answering(service))


def recover(service, settings, *flags):
    if not settings:
        return service.recover_as_advised(*flags)
    after = service.recover("--dry-run", *flags).json.get("error", {}).get("last")
    dry_run, plan = planned(service, *flags, *(["--accept-loss-after", after] if after else []))
    require(dry_run.ok, dry_run)
    return service.recover("--approved", plan, *flags)
