"""What a bank is told of an id with an odd name, or of one that cannot be read."""

import pytest

from rigs.ids import fill, request, segment_of, send, until_tidy
from rigs.reads import ONE, payment, with_another_bank
from rigs.service import LONG, expect, require, within


@pytest.mark.parametrize("id", ["lookup", "search"])
def test_another_banks_id_that_is_spelt_like_a_route(site, id):
    service = with_another_bank(site)
    body = {"payments": [payment("C", "B") | {"id": id}]}
    require(service.ask("/v1/payments", body, "other", LONG)[0] == 200, "the payment")
    status, reply = service.ask(f"/v1/payments/{id}?bank=other", seconds=LONG)
    expect(status == 200 and reply["bank"] == "other", "that bank's payment", reply)


def test_the_refusal_of_an_unread_id_names_no_path(site):
    service = site.service(snapshot_every=40, names=ONE, archive=site.dir / "archive")
    sent = fill(service, 10, 40)
    until_tidy(service, runs=3)
    last = max(seqno for seqno, _ in sent.values())
    require(
        within(LONG, lambda: min(map(service.snapshot_seqno, service.names)) >= last), "none saved"
    )
    service.stop()
    id = list(sent)[80]
    name = segment_of(sent[id][0], service.data("replica1")).name
    for segment in list(site.dir.glob(f"**/ledger/{name}")):
        segment.unlink()
    service.start()
    send(service, ["new"])
    status, reply = service.call("replica1", "/v1/payments", request([id]))
    require(status == 503, reply)
    expect(str(site.dir) not in reply["error"]["message"], "no path", reply)
