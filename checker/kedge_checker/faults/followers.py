"""Banks that are never handed a certificate: each keeps its own current with `kedge follow`."""

import shutil
import subprocess
import tempfile
import time
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from kedge_checker.faults import signers
from kedge_checker.faults.cluster import Cluster, Node, urls
from kedge_checker.program import PATIENCE, Stalled, finish
from kedge_checker.record import Followed, Writer

Outcomes = Collection[str | None]
"""The codes with which a bank may stop, and None if it may follow by itself."""

BY_ITSELF: Outcomes = (None,)


class Followers:
    def __init__(self, cluster: Cluster, record: Writer) -> None:
        self._cluster = cluster
        self._record = record
        self._urls = ",".join(cluster.site.replicas)
        """A bank is never told of a new address."""
        self._running: dict[str, subprocess.Popen[bytes]] = {}

    def start(self) -> None:
        for bank in self._cluster.site.banks():
            shutil.copy(self._cluster.site.identity, self._cluster.site.own_identity(bank))
            self._running[bank] = self._cluster.program.start(*self._command(bank))

    def stop(self) -> None:
        for process in self._running.values():
            process.kill()
            process.communicate()
        self._running.clear()

    def catch_up(self, after: str, fingerprint: str, allowed: Outcomes) -> None:
        """Waits until each bank has the certificate. One that stops is told its fingerprint."""
        for bank in self._running:
            stopped = self._wait(bank, after)
            output = finish(self._running[bank]).output if stopped else {}
            code = output.get("error", {}).get("code", "no code") if stopped else None
            self._record.add(Followed(bank, after, code, list(allowed), output))
            if stopped:
                self._cluster.program.must(*self._command(bank), "--once", "--accept", fingerprint)
                self._running[bank] = self._cluster.program.start(*self._command(bank))

    def catch_up_by_checkpoint(self, after: str) -> None:
        """After an approved recovery, a bank follows only if the history holds all that it saw.

        So it must stop when it does not say what it saw, and when it saw more than is there.
        """
        with ThreadPoolExecutor() as pool:
            list(pool.map(partial(self._catch_up_by_checkpoint, after), self._running))

    def _catch_up_by_checkpoint(self, after: str, bank: str) -> None:
        program, site = self._cluster.program, self._cluster.site
        stopped = self._wait(bank, after)
        self._running[bank].kill()
        unknown = finish(self._running[bank])
        code = unknown.code if stopped else None
        why = f"{after}, with no checkpoint"
        self._record.add(Followed(bank, why, code, ["loss_accepted"], unknown.output))

        seen = site.newest_checkpoint(bank)
        seqno, root = seen.split(":")
        with tempfile.TemporaryDirectory() as scratch:
            copy = Path(shutil.copy(site.own_identity(bank), scratch))
            shutil.copy(f"{site.own_identity(bank)}.state", scratch)
            lost = f"{int(seqno) + 1}:{root}"
            told = program.run(*self._command(bank, copy), "--once", "--checkpoint", lost)
        why = f"{after}, having seen a lost payment"
        self._record.add(Followed(bank, why, told.code, ["loss_accepted"], told.output))

        followed = program.run(*self._command(bank), "--once", "--checkpoint", seen)
        self._record.add(Followed(bank, after, followed.code, [None], followed.output))
        if signers.of_certificate(site.own_identity(bank)) != signers.of_certificate(site.identity):
            raise Stalled(f"{bank} did not follow after {after}: {followed}")
        self._running[bank] = program.start(*self._command(bank))

    def accept(self, bank: str, identity: Path) -> None:
        """A person's decision, for that copy of the certificate, to go on with today's."""
        current = signers.identity(self._cluster.site.identity)
        self._cluster.program.must(*self._command(bank, identity), "--once", "--accept", current)

    def once(self, bank: str, identity: Path, nodes: list[Node], *flags: str) -> None:
        """Lets `kedge follow` do what it will to a copy of the certificate, given only `nodes`."""
        command = self._command(bank, identity, ",".join(urls(nodes)))
        self._cluster.program.run(*command, "--once", "--timeout", 2, *flags)

    def _wait(self, bank: str, after: str) -> bool:
        """Whether the bank's follower stopped."""
        current, deadline = (
            signers.of_certificate(self._cluster.site.identity),
            time.monotonic() + PATIENCE,
        )
        while self._running[bank].poll() is None:
            if signers.of_certificate(self._cluster.site.own_identity(bank)) == current:
                return False
            if time.monotonic() > deadline:
                raise Stalled(f"{bank} neither followed nor stopped after {after}")
            time.sleep(0.02)
        return True

    def _command(self, bank: str, identity: Path | None = None, at: str = "") -> list[object]:
        keys = self._cluster.site.credentials(bank, identity)
        return [
            *("follow", "--url", at or self._urls, "--identity", keys.identity),
            *("--cert", keys.certificate, "--key", keys.key),
        ]
