"""Drives a running cluster, and checks its receipts with other people's COSE libraries."""

import json
import os
import re
import select
import shutil
import signal
import subprocess
import time

import cbor2
import cwt
import pytest
import scitt_cose
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from kedge import Client

PAYER, PAYEE = "../Zürich ?#%", ".."
LONG = 90  # Seconds for whatever must happen.


def succeeds(child):
    """Waits for a forked child, and ends one that hangs."""
    handle = os.pidfd_open(child)
    if not select.select([handle], [], [], LONG)[0]:
        os.kill(child, signal.SIGKILL)
    os.close(handle)
    return os.waitpid(child, 0)[1] == 0


class Cluster:
    def __init__(self, program, home):
        self.program, self.home = program, home
        self.identity = home / "service.pem"

    def do(self, *command):
        subprocess.run([self.program, "cluster", *command, "--dir", self.home], check=True)

    def describe(self):
        """Its status, and the last lines of each node."""
        command = [self.program, "status", "--timeout", "5", "--dir", self.home]
        status = subprocess.run(command, capture_output=True, text=True, timeout=LONG)
        lines = [f"kept {self.home}", status.stdout + status.stderr]
        for log in sorted(self.home.glob("logs/*.log")):
            lines += [f"--- {log}", *log.read_text(errors="replace").splitlines()[-15:]]
        return "\n".join(lines)

    def lose_disks(self, image):
        """Of a cluster that is down, and its keepers' too. Only replica1 gets one back."""
        for data in self.home.glob("nodes/*/data"):
            shutil.rmtree(data)
        image.rename(self.home / "nodes/replica1/data")

    def recover_with_loss(self):
        self.do("recover", *self.flags_for_loss())

    def flags_for_loss(self):
        """Those of the last resort, which accept the loss that it names."""
        command = [self.program, "cluster", "recover", "--without-keepers", "--dry-run"]
        command += ["--dir", self.home]
        refusal = subprocess.run(command, capture_output=True, text=True).stderr
        return "--without-keepers", *re.findall(r"(--accept-loss-after) (\d+)", refusal)[0]

    def nodes(self):
        return json.loads((self.home / "cluster.json").read_text())["nodes"]

    def urls(self):
        """Those that a bank is given."""
        return [node["url"] for node in self.nodes() if node["role"] != "keeper"]

    def client(self, name, **more):
        keys = {"certificate": self.home / f"{name}.pem", "key": self.home / f"{name}.key"}
        return Client(self.urls(), identity=self.identity, **keys, **more)

    def curl(self, path, *options, node=0):
        bank = ["--cert", self.home / "banks/bank01.pem", "--key", self.home / "banks/bank01.key"]
        command = ["curl", "-fsS", "--retry", "30", "--cacert", self.identity, *bank, *options]
        return subprocess.check_output([*command, self.nodes()[node]["url"] + path])

    def await_first_disk(self):
        """Until replica1 has stored all that was acknowledged."""
        self.curl("/v1/channels")
        deadline = time.monotonic() + LONG
        while json.loads(self.curl("/v1/status"))["unsynced"]:
            assert time.monotonic() < deadline, "replica1 does not sync"
            time.sleep(0.05)


def check_with_public_libraries(receipt, identity, seqno):
    """Returns the leaf, once `scitt-cose` and `cwt` have each proved it and refused another."""
    key = x509.load_pem_x509_certificate(identity.read_bytes()).public_key()
    pem = key.public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo)

    unprotected = cbor2.loads(receipt).value[1]
    leaf = unprotected[-70002]
    assert leaf.startswith(seqno.to_bytes(8))
    altered = leaf[:-1] + bytes([leaf[-1] ^ 1])

    def by_scitt_cose(leaf):
        return scitt_cose.verify_receipt(receipt, leaf_entry_hex=leaf.hex(), log_public_key_pem=pem)

    assert by_scitt_cose(leaf).ok and by_scitt_cose(leaf).leaf_index == seqno - 1
    assert not by_scitt_cose(altered).ok

    def by_cwt(leaf):
        """cwt knows COSE but not Merkle trees, so it is handed the root that the proof leads to."""
        size, index, path = cbor2.loads(unprotected[396][-1][0])
        nodes = [node.hex() for node in path]
        root = scitt_cose.merkle.root_from_inclusion_proof(leaf.hex(), index, size, nodes)
        cose_key = cwt.COSEKey.from_pem(pem)
        return cwt.COSE.new().decode(receipt, cose_key, detached_payload=bytes.fromhex(root))

    assert len(by_cwt(leaf)) == 32
    with pytest.raises(cwt.VerifyError):
        by_cwt(altered)
    return leaf
