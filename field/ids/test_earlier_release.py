"""Ids beside release 0.4.0, which knows none."""

from rigs.ids import request, send
from rigs.service import LONG, kedge, release, require, within


def test_ids_wait_for_the_last_replica_and_then_stop_no_earlier_reader_of_payments(site):
    with release("0.4.0"):
        service = site.service()
    for name in service.names:
        if name == "replica3":

            def refusal():
                status, reply = service.call("replica1", "/v1/payments", request(["a"]))
                return status == 503 and "need format 4" in reply["error"]["message"]

            assert within(LONG, refusal)
        service.stop(name)
        service.start(name)
        require(service.opens(LONG), f"{name} did not come back")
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
