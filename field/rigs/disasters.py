"""A service with keepers, and the loss or return of the machines that its operator runs."""

import shutil
from itertools import count

from rigs.operators import CLEAN, add_clean_machines, kept, planned
from rigs.service import KEEPERS, THREE, expect, require

images = count()


def kept_service(site, names=THREE, **settings):
    return site.service(names=[*names, *KEEPERS], **settings)


def destroy(service, *names):
    service.kill(*names)
    for name in names:
        shutil.rmtree(service.node(name))
        service.names.remove(name)


def lose_everything(service, onto=CLEAN):
    """Destroys every replica and spare, and starts empty machines that the ledger does not list."""
    destroy(service, *(it for it in service.names if service.role(it) in ("replica", "spare")))
    add_clean_machines(service, onto)


def machine_images(service, *names):
    """Copies these nodes' whole folders in a restart. Gives what stops them and puts those back."""
    folder = service.office.parent / f"images{next(images)}"
    service.kill(*names)
    for name in names:
        shutil.copytree(service.node(name), folder / name)
    service.start(*names)

    def put_back():
        service.kill(*names)
        for name in names:
            shutil.rmtree(service.node(name))
            shutil.copytree(folder / name, service.node(name))

    return put_back


def approval_of(service, *flags):
    """The flags that carry out such a recovery: an approved plan, where the service needs one."""
    if not service.settings.get("operators_needed"):
        return flags
    dry_run, plan = planned(service, *flags)
    require(dry_run.ok, dry_run)
    return "--approved", plan


def expect_nothing_lost(service, recovery):
    expect(recovery.json.get("completeness") == "keepers", "the keepers' word", recovery)
    service.pay(1)
    expect(kept(service) == service.paid, f"{service.paid} payments", kept(service))
