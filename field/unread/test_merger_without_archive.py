"""The machine that ranks the sources has no archive set, as another has."""

import re

from rigs.archives import archived_service, pay_into_archive
from rigs.operators import kept
from rigs.service import expect, require
from unread.test_failing_reads import restorer


def test_a_merge_on_a_machine_without_the_archive_drops_nothing_of_it(site):
    service, archive = archived_service(site, snapshot_every=200)
    pay_into_archive(service, 10)
    service.kill()
    nodes = service.office / "nodes"
    images = restorer(nodes, site.dir / "nodes"), restorer(archive, site.dir / "archived")
    # These disks take no payment, and reach a later term.
    for _ in range(4):
        service.start()
        require(service.opens(), "it does not open")
        service.kill()
    later_term = restorer(nodes, site.dir / "later")
    for put_back in images:
        put_back()
    service.start()
    pay_into_archive(service, 450)
    service.kill()
    later_term()
    files = [service.node(name) / "node.toml" for name in ("replica1", "replica2")]
    settings = {file: file.read_text() for file in files}
    for file, text in settings.items():
        file.write_text(re.sub(r"(?m)^archive = .*\n", "", text))
    service.lose_keepers()
    service.start(flags=["--hold"])
    refusal = service.recover_as_advised()
    expect(not refusal.ok and "archive" in refusal.text, "a refusal", refusal)

    service.kill("replica1", "replica2")
    for file, text in settings.items():
        file.write_text(text)
    service.start("replica1", "replica2", flags=["--hold"])
    require((recovery := service.recover_as_advised()).ok, recovery)
    expect(kept(service) == 460, "all that the archive holds", kept(service))
