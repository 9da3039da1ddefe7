"""A mirror that holds payments which the replicas have lost."""

import shutil

from rigs.mirrors import await_mirror
from rigs.service import LONG, empty, require

ONE = "replica1"


def with_an_archive(site, **settings):
    archive = site.dir / "archive"
    service = site.service(names=[ONE, "mirror1"], archive=archive, **settings)
    service.pay(300)
    return service, archive


def pay_what_is_rolled_back(site, service, archive, count):
    """Gives a function that puts the replica and the archive back."""
    service.stop(ONE)
    folders = service.data(ONE), archive
    for folder in folders:
        shutil.copytree(folder, site.dir / "images" / folder.name)
    service.start(ONE)
    service.pay(count, "only-here")
    await_mirror(service)

    def roll_back():
        service.stop(ONE)
        for folder in folders:
            empty(folder)
            shutil.copytree(site.dir / "images" / folder.name, folder, dirs_exist_ok=True)
        service.start(ONE)
        # A mirror that nobody introduces starts from its own snapshot, and is fed no earlier entry.
        require(service.ask("/v1/accounts/B", seconds=LONG)[0] == 200, "it did not open")
        service.paid -= count

    return roll_back
