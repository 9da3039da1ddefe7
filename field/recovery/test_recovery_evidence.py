"""A recovery weighs what the machines that it runs on have not heard of."""

import shutil
from pathlib import Path

from rigs.bank_programs import image_of
from rigs.operators import await_archive, kept, settle
from rigs.service import THREE, expect, kedge, table


def test_spares_from_a_file_of_their_own_recover_what_the_archive_holds(site):
    (site.dir / "store").mkdir()
    service = site.service(archive=site.dir / "store")
    service.pay(700)
    backup = image_of(service, site.dir / "backup")
    service.pay(1000)
    settle(service)
    await_archive(service)
    service.kill()
    service.lose_keepers()

    spares = site.machines(service.office, [name.replace("replica", "spare") for name in THREE])
    described = site.dir / "spares.toml"
    described.write_text("".join(table("spare", *spare) for spare in spares.ports.items()))
    outcome = kedge("init", "--config", described, "--dir", service.office, "--add")
    if outcome.ok:
        for part in filter(Path.exists, [backup / "ledger", backup / "snapshots"]):
            shutil.copytree(part, spares.data("spare1") / part.name, dirs_exist_ok=True)
        spares.start()
        outcome = service.recover_as_advised()
    holds = kept(spares) == service.paid if outcome.ok else outcome.names("archive")
    expect(holds, "every archived payment, or a refusal that names the archive", outcome)
