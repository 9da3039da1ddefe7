"""Copies of replicas' machines are started by mistake, and shut down. The replicas run on."""

import shutil
import signal

from rigs.service import LONG, THREE, expect, known_issue, require, within
from rigs.unattended import SPARES, standing_by

# Four times `recover_after`.
PATIENCE = 12


def start_clones(site, service, names):
    """They listen on other ports, and call the real nodes."""
    office = site.dir / "clones"
    shutil.copytree(service.office, office, ignore=shutil.ignore_patterns("nodes"))
    clones = site.machines(office, names)
    listen = 'listen = "127.0.0.1:{}"'.format
    for name in names:
        service.signal(signal.SIGSTOP, name)
        shutil.copytree(service.node(name), clones.node(name))
        service.signal(signal.SIGCONT, name)
        file = clones.node(name) / "node.toml"
        text = file.read_text()
        file.write_text(text.replace(listen(service.ports[name]), listen(clones.ports[name])))
        service.pay(1)
    clones.start()
    have_loaded = within(LONG, lambda: all(clones.status(name).get("term") for name in names))
    require(have_loaded, "the clones have not loaded their logs")
    return clones


@known_issue("keepers take a clone's clean stop for its original's", always=False)
def test_the_service_still_recovers_by_itself(site):
    service = standing_by(site)
    clones = start_clones(site, service, THREE)
    clones.stop()
    service.pay(5)
    require(service.opens(), "the replicas do not run on")
    service.kill(*THREE)

    def has_recovered():
        # Under the successor, the old certificate gets no answer.
        return any("unattended; seconds" in service.log(name) for name in SPARES)

    expect(within(PATIENCE, has_recovered), "a recovery", service.status("keeper1").get("message"))
