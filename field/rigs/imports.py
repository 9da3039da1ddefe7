"""A new service that takes over another's history."""

from rigs.service import THREE, empty


def importer(site, data, names=THREE, **settings):
    """Its replicas offer `data`. Its keepers are not started."""
    service = site.machines(site.dir / "importer", names)
    service.init(banks=["bank"], **settings)
    for name in service.names:
        empty(service.data(name))
    service.start(*service.replicas, flags=["--hold", "--from", data])
    return service


def import_from(service, identity):
    return service.recover("--import", service.office.with_suffix(".toml"), "--identity", identity)
