"""Spares that have waited while the service changed."""

import re
import subprocess

from rigs.service import expect, kedge, program, require, sealed_ends, within


def test_spares_prepared_before_the_archive(site):
    """The archive was set on the replicas later. A move to the spares must not end it unsaid."""
    archive = site.dir / "store"
    archive.mkdir()
    service = site.service()
    spares = site.add_spares(service, ["spare1", "spare2", "spare3"])
    service.stop()
    for name in service.replicas:
        file = service.node(name) / "node.toml"
        file.write_text(f'archive = "{archive}"\n{file.read_text()}')
    service.start()
    service.pay(1500)
    require(within(30, lambda: sealed_ends(archive)), "the archive did not fill")

    recovery = service.recover("--onto", ",".join(spares.names))
    if "archive" in str([recovery.json.get(part) for part in ("error", "warnings")]):
        return
    require(recovery.ok, f"recover: {recovery}")
    spares.requests = 1000
    spares.pay(1500)

    def goes_on_or_says_not():
        verdict = kedge("status", "--dir", service.office).json.get("verdict", "")
        has_grown = max(sealed_ends(archive)) > recovery.json["seqno"]
        return has_grown or "archive" in verdict or spares.alarms()

    expect(
        within(25, goes_on_or_says_not),
        "uploads to go on, or a warning or an alarm that they have ended",
        f"an archive that ends at seqno {max(sealed_ends(archive))} of {spares.seqno}, "
        f"and unarchived = {spares.status('spare1').get('unarchived')}",
    )


def test_spare_called_on_after_a_recovery(site):
    """A spare waited through a recovery that all follow by themselves. Now a replica dies."""
    service = site.service()
    site.add_spares(service, ["spare1"])
    require(service.recover().json.get("followed") and service.opens(), "no followed recovery")
    service.stop("replica3")
    command = [program(), "replica", "replace", "--dir", service.office, "replica3", "spare1"]
    try:
        done = subprocess.run(command, capture_output=True, check=False, timeout=40)
        ok, said = done.returncode == 0, done.stdout + done.stderr
    except subprocess.TimeoutExpired as waiting:
        ok, said = False, (waiting.stdout or b"") + (waiting.stderr or b"")
    expect(
        ok or re.search(rb"certificate|service\.pem", said),
        "the spare to vote within 40 s, or word that it needs the new certificate",
        said.decode(),
    )
