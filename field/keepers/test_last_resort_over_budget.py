"""The archive is lost under a disk budget, payments go on, and then all but one keeper go."""

import shutil
import subprocess

from rigs.disasters import destroy
from rigs.guarded import describe, start
from rigs.operators import approve, settle
from rigs.service import LONG, expect, kedge, known_issue, program, require, sealed_ends, within

CLEAN = "spare7", "spare8", "spare9", "keeper7", "keeper8", "keeper9"
PATIENCE = 15


@known_issue("the command waits for history that the budget lets nobody copy", always=False)
def test_the_last_resort_ends(site):
    (archive := site.dir / "archive").mkdir()
    service = start(site, archive=archive, disk_budget="500KB")
    survivor = service.data("keeper1")
    service.pay(2000, "x" * 900)
    require(within(LONG, lambda: min(sealed_ends(survivor), default=0) > 1000), "nothing dropped")
    archive.rename(site.dir / "lost")
    archive.mkdir()
    service.pay(2000, "x" * 900)
    settle(service)
    destroy(service, *(name for name in service.names if name != "keeper1"))
    shutil.rmtree(site.dir / "lost")

    describe(service, add=CLEAN)
    service.start()
    plan, words = site.dir / "plan.json", ("recover", "--config", service.office / "operator.toml")
    flags = "--without-keepers", "--accept-loss", "--without-archive"
    require((dry_run := kedge(*words, *flags, "--dry-run", "--plan", plan)).ok, dry_run)
    approve(service, plan)
    with (log := site.dir / "recover.log").open("w") as file:
        command = subprocess.Popen(
            [program(), *words, "--approved", plan], stdout=file, stderr=file
        )
    site.callback(command.kill)
    expect(within(PATIENCE, lambda: command.poll() is not None), "an end", log.read_text()[-300:])
