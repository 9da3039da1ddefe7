"""Plain curl, other people's COSE libraries and this package, against a running cluster."""

import json
import subprocess

import cbor2
import cwt
import pytest
import scitt_cose
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from kedge import Client, NewAccount, Payment, Refused, SequenceConflict
from kedge.verifier import Anchor, Rejected, verify_receipt

PAYER, PAYEE = "../Zürich ?#%", ".."


class Cluster:
    def __init__(self, program, home):
        self.program, self.home = program, home
        self.identity = home / "service.pem"

    def do(self, *command):
        subprocess.run([self.program, "cluster", *command, "--dir", self.home], check=True)

    def urls(self):
        return [
            node["url"] for node in json.loads((self.home / "cluster.json").read_text())["nodes"]
        ]

    def client(self, name):
        keys = {"certificate": self.home / f"{name}.pem", "key": self.home / f"{name}.key"}
        return Client(self.urls(), identity=self.identity, **keys)

    def curl(self, path, *options):
        bank = ["--cert", self.home / "banks/bank01.pem", "--key", self.home / "banks/bank01.key"]
        command = ["curl", "-fsS", "--retry", "30", "--cacert", self.identity, *bank, *options]
        return subprocess.check_output([*command, self.urls()[0] + path])


@pytest.fixture(scope="module")
def cluster(program, tmp_path_factory):
    cluster = Cluster(program, tmp_path_factory.mktemp("kedge") / "cluster")
    try:
        cluster.do("up", "--replicas", "3", "--banks", "2")
        with cluster.client("operator") as operator:
            accounts = [
                NewAccount(PAYER, "bank01", "EUR", 10**6),
                NewAccount(PAYEE, "bank02", "EUR"),
            ]
            operator.open_accounts(accounts)
        yield cluster
    finally:
        cluster.do("down")


def test_public_libraries_verify_a_receipt_fetched_with_curl(cluster):
    payment = Payment(PAYER, PAYEE, 1250, "EUR", "paid with curl").to_json()
    body = json.dumps({"channel": "curl", "sequence": 1, "payments": [payment]})
    reply = cluster.curl("/v1/payments", "-H", "Content-Type: application/json", "-d", body)
    seqno = json.loads(reply)["results"][0]["seqno"]
    receipt = cluster.curl(f"/v1/transactions/{seqno}/receipt")
    key = x509.load_pem_x509_certificate(cluster.identity.read_bytes()).public_key()
    pem = key.public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo)

    unprotected = cbor2.loads(receipt).value[1]
    leaf = unprotected[-70002]
    assert leaf.startswith(seqno.to_bytes(8)) and b"paid with curl" in leaf
    altered = leaf.replace(b"curl", b"hurl")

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


def test_a_bank_pays_once_and_proves_it_across_recoveries(cluster):
    payments = [Payment(PAYER, PAYEE, 5, "EUR", "rent"), Payment(PAYER, PAYEE, 10**7, "EUR")]
    with cluster.client("banks/bank01") as bank:
        before = bank.account(PAYER).balance
        settled, rejected = bank.channel("gw/1").pay(payments)
        assert settled.settled and rejected.reason == "insufficient_funds"
        receipt = bank.receipt(settled.seqno)

        cluster.do("recover")
        cluster.do("recover")

        assert bank.channel("gw/1", sequence=0).pay(payments) == [settled, rejected]
        with pytest.raises(SequenceConflict) as conflict:
            bank.channel("gw/1", sequence=0).pay(payments[:1])
        assert conflict.value.expected == 2 == bank.channel("gw/1").sequence + 1
        assert bank.account(PAYER).balance == before - 5
        assert next(bank.transactions(settled.seqno))["reference"] == "rent"
        with pytest.raises(Refused) as hidden:
            bank.account(PAYEE)
        assert hidden.value.status == 404

        anchor = Anchor.from_pem(cluster.identity.read_bytes())
        with pytest.raises(Rejected, match="not_endorsed"):
            verify_receipt(anchor, receipt)
        proven = verify_receipt(anchor, receipt, bank.chain(settled.seqno))
        assert (proven.seqno, proven.kind, proven.chain_links) == (settled.seqno, "payment", 2)
        assert proven.transaction == next(bank.transactions(settled.seqno))
        assert verify_receipt(anchor, bank.receipt(settled.seqno)).leaf == proven.leaf
