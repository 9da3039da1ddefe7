"""Ids beside the programs of release 0.4.0, which know none."""

from rigs.ids import send
from rigs.service import kedge, release
from rigs.upgrading import upgrade


def test_ids_stop_no_earlier_reader_of_payments(site):
    with release("0.4.0"):
        service = site.service()
    upgrade(service)
    assert "repeated" not in send(service, ["a"])[0]
    service.pay(1)
    keys = service.office / "banks"
    bank = "--identity", service.identity, "--cert", keys / "bank.pem", "--key", keys / "bank.key"
    bank += "--url", f"https://127.0.0.1:{service.ports['replica1']}"
    with release("0.4.0"):
        receipt = site.dir / "receipt"
        assert kedge("receipt", service.seqno, "--out", receipt, *bank).ok
        assert kedge("verify", receipt, "--identity", service.identity).ok
        listed = kedge("transactions", *bank)
    assert listed.ok and len(listed.json["transactions"]) == 2
