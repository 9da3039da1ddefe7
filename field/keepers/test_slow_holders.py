"""Every replica is destroyed. One keeper is slow, and four quick ones have the same log."""

import secrets
import subprocess

from rigs.disasters import lose_everything
from rigs.guarded import start
from rigs.holds import pay
from rigs.keepers import payment
from rigs.operators import settle
from rigs.service import KEEPERS, THREE, expect, known_issue, program, require, within

PATIENCE, RATE = 15, 50_000


@known_issue("a fetch keeps to the keeper that it began with", always=False)
def test_a_recovery_does_not_wait_for_the_slow_one(site):
    service = start(site, [*THREE, *KEEPERS], snapshot_every=200_000, proxied=KEEPERS)
    for _ in range(16):
        rows = [payment(secrets.token_hex(8))["payments"][0] for _ in range(250)]
        pay(service, [row | {"reference": secrets.token_hex(500)} for row in rows])
    settle(service)
    lose_everything(service)
    require((look := service.recover("--dry-run")).ok, look)
    service.links[look.json["holder"]].rate = RATE
    words = (*service.recovery_words("--dry-run", "--plan", site.dir / "plan.json"),)
    with (log := site.dir / "recover.log").open("w") as file:
        command = subprocess.Popen([program(), *words], stdout=file, stderr=file)
    site.callback(command.kill)
    is_ready = within(PATIENCE, lambda: command.poll() is not None)
    expect(is_ready, "the machines to be ready", log.read_text()[-300:])
