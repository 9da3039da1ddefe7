"""The operator's folder is from before most keepers moved."""

from rigs.descriptions import apply, description
from rigs.operators import code, copy_office, kept, put_office_back
from rigs.service import KEEPERS, THREE, expect, free_port, require


def test_a_recovery_finds_keepers_at_their_listed_addresses(site):
    service = site.service(names=(*THREE, *KEEPERS))
    older = copy_office(service, "older")
    for name in KEEPERS[:3]:
        service.stop(name)
        old, service.ports[name] = service.ports[name], free_port()
        for file in (description(service), service.node(name) / "node.toml"):
            file.write_text(file.read_text().replace(f':{old}"', f':{service.ports[name]}"'))
        service.start(name)
        require((applied := apply(service)).ok and service.opens(), applied)
    service.pay(5)
    put_office_back(service, older)
    service.add_empty_keepers()
    needless = service.recover_as_advised("--without-keepers")
    expect(code(needless) == "bad_settings", "no loss to be recorded", needless)
    recovery = service.recover()
    expect(recovery.ok, "a recovery through the keepers", recovery)
    assert kept(service) == service.paid
