"""Services with an archive."""

from rigs.service import LONG, require, within


def archived_service(site, **settings):
    archive = site.dir / "archive"
    archive.mkdir()
    return site.service(archive=archive, **settings), archive


def pay_into_archive(service, count):
    service.pay(count)
    require(within(LONG, lambda: service.opens(0) and service.is_archived()), "not archived")


def runs(archive):
    """The newest is first."""
    return sorted(archive.glob("unsealed/*.entries"))
