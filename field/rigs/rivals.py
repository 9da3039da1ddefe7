"""An archive that a second history can be put into."""

from rigs.operators import (
    await_archive,
    await_evidence,
    settle,
)
from rigs.service import THREE


def archived_service(site, payments):
    (site.dir / "store").mkdir()
    service = site.service(archive=site.dir / "store")
    service.pay(payments)
    await_evidence(service, *THREE)
    settle(service)
    await_archive(service)
    return service
