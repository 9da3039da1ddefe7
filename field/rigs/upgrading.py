"""A service that began without keepers gets them under 0.5.0, as the changelog says."""

import shutil

from rigs.operators import change
from rigs.service import KEEPERS, LONG, kedge, release, require, within


def service_without_keepers(site, **settings):
    """0.5.0 runs it. Its `cluster.toml` is ready for keepers once it is written again."""
    with release("0.5.0"):
        service = site.service(without_keepers=True, **settings)
    for setting in "without_keepers", "sites_needed":
        service.settings.pop(setting, None)
    return service


def add_first_keepers(service, names=KEEPERS[:3]):
    """To a service that 0.5.0 runs. The new keepers run it too."""
    service.settings.pop("sites_needed", None)
    with release("0.5.0"):
        service.prepare(*names)
        service.start(*names)
        words = "keeper", "add", *names, "--timeout", LONG
        if service.settings.get("operators_needed", 1) > 1:
            return change(service, *words)
        added = kedge(*words, "--dir", service.office)
        if added.names("a certificate from release 0.1.0"):
            require((recovery := service.recover()).ok, recovery)
            service.operate("follow", "--once", "--accept", recovery.json["fingerprint"])
            for name in names:
                shutil.copy(service.identity, service.node(name) / "service.pem")
            added = kedge(*words, "--dir", service.office)
        return require(added.ok, added)


def restart_in_this_release(service):
    """Those nodes that run."""
    running = list(filter(service.is_running, service.names))
    service.stop(*running)
    service.start(*running)


def upgrade(service, untouched=()):
    """Takes a service of 0.1.0 to 0.4.0 through 0.5.0, and starts every node in this release.

    0.5.0 is taken not to have got round to the `untouched` folders of the replicas' disks.
    """

    def has_format_4(name):
        status = service.status(name)
        return status.get("storage_format") == 4 and status.get("state") == "open"

    service.stop()
    folders = [service.data(name) / folder for name in service.replicas for folder in untouched]
    copies = {it: shutil.copytree(it, it.parent.with_name(f"old-{it.name}")) for it in folders}
    with release("0.5.0"):
        service.start()
    require(within(LONG, lambda: all(map(has_format_4, service.replicas))), "no format 4")
    # A certificate from 0.1.0 names nobody who could sign a list of keepers.
    if not service.ask("/v1/succession", caller="operator")[1].get("rosters"):
        with release("0.5.0"):
            require((recovery := service.recover()).ok, recovery)
    add_first_keepers(service)
    service.stop()
    for folder, copy in copies.items():
        shutil.rmtree(folder)
        copy.rename(folder)
    service.start()
