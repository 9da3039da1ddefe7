"""A recovery weighs what the machines that it runs on have not heard of."""

import re
import shutil
from pathlib import Path

from rigs.bank_programs import image_of
from rigs.operators import await_archive, kept, settle, take_images
from rigs.outages import lose, repeat_until_done, replicas
from rigs.service import LONG, THREE, expect, kedge, within


def test_sites_that_were_away_do_not_vouch_for_every_payment(site):
    sites = ["north", "north", "east", "east", "west", "south", "south"]
    names = [*replicas(5), "spare1", "spare2"]
    service = site.service(names=dict(zip(names, sites, strict=True)), sites_needed=3)
    service.pay(1500)
    settle(service)
    service.kill(*names[4:])
    lowering = "policy", "--sites-needed", 2, "--dir", service.office
    within(LONG, lambda: any(service.status(name).get("too_few_sites") for name in names[:4]))
    expect(within(LONG, lambda: kedge(*lowering).ok), "`sites_needed` to be lowered", "refusals")
    service.pay(500)
    service.kill(*names[:4])
    service.start(*names[4:])
    dry_run = service.recover("--dry-run")
    expect("no acknowledged payment is missing" not in dry_run.text, "no such promise", dry_run)


def test_spares_from_a_file_of_their_own_recover_what_the_archive_holds(site):
    (site.dir / "store").mkdir()
    service = site.service(archive=site.dir / "store")
    service.pay(700)
    backup = image_of(service, site.dir / "backup")
    service.pay(1000)
    settle(service)
    await_archive(service)
    service.kill()

    spares = site.machines(service.office, [name.replace("replica", "spare") for name in THREE])
    table = '[[spares]]\nname = "{0}"\nurl = "https://127.0.0.1:{1}"\nlisten = "127.0.0.1:{1}"\n'
    described = site.dir / "spares.toml"
    described.write_text("".join(table.format(*spare) for spare in spares.ports.items()))
    outcome = kedge("init", "--config", described, "--dir", service.office, "--add")
    if outcome.ok:
        for part in filter(Path.exists, [backup / "ledger", backup / "snapshots"]):
            shutil.copytree(part, spares.data("spare1") / part.name, dirs_exist_ok=True)
        spares.start()
        outcome = service.recover_as_advised()
    holds = kept(spares) == service.paid if outcome.ok else outcome.names("archive")
    expect(holds, "every archived payment, or a refusal that names the archive", outcome)


def test_status_names_the_payments_that_a_lossless_recovery_lacks(site):
    service = site.service(names=replicas(7))
    good, rolled_back, stale = replicas(2), replicas(4)[2:], replicas(7)[4:]
    service.pay(100)
    settle(service)
    service.kill(*rolled_back)
    put_back = take_images(service, *rolled_back)
    service.start(*rolled_back)
    settle(service)
    lose(service, *stale)
    service.pay(500)
    service.pay(1)
    settle(service, *good)
    service.kill()
    put_back()
    for name in rolled_back:  # Whole machines go back, or their marks could show the loss.
        (service.node(name) / "marks").unlink()
    service.start(*rolled_back, *stale)
    repeat_until_done(service.recover)
    service.start(*good)

    def is_told():
        return re.search("are lost|kedge lost", kedge("status", "--dir", service.office).text)

    expect(within(LONG, is_told), "a status that speaks of lost payments", "none")
