"""Rot in an acknowledged block never passes for a write that a power cut left unfinished."""

import pytest

from rigs.frames import last_long_frame
from rigs.service import LONG, expect, open_segment, require, within

NUL = "\0"
# With one of the first two lengths, some reference fills a sector exactly.
REFERENCES = {
    "one_sector": [NUL * 512 + "x"] * 600 + [NUL * 512 + "xx"] * 600,
    "alternate": [NUL * 1024, "x" * 1024] * 300,
}


@pytest.mark.parametrize("references", REFERENCES)
def test_no_reference_makes_rot_pass_for_an_unfinished_write(site, references):
    service = site.service(names=["replica1"], snapshot_every=10_000)
    payment = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    payments = [{**payment, "reference": it} for it in REFERENCES[references]]
    request = {"channel": "c", "sequence": 1, "payments": payments}
    require(service.ask("/v1/payments", request, seconds=LONG)[0] == 200, "not paid")
    service.kill()
    segment = open_segment(service.data("replica1"))
    log = bytearray(segment.read_bytes())
    block = last_long_frame(log)
    # The kill came before any later block. The rot is in the length of the first reference.
    log[log.index(b"EUR", block.start) + 12] ^= 0x80
    segment.write_bytes(log[: block.stop])

    drill = service.offline("rehearse", service.data("replica1"))
    expect(drill.names("ledger_damaged"), "ledger_damaged", drill)
    service.start()

    def said():
        return "damaged" in service.log("replica1") or service.is_current("replica1")

    require(within(LONG, said), "it says nothing")
    expect(not service.is_current("replica1"), "it to stay shut", service.status("replica1"))


def test_nor_does_one_in_a_keepers_log(site):
    service = site.service()
    service.pay(200, NUL * 1024)
    require(service.opens(LONG), "a node lags")
    service.stop()
    segment = open_segment(service.data("keeper1"))
    log = bytearray(segment.read_bytes())
    log[last_long_frame(log).start + 5000] ^= 1
    segment.write_bytes(log)

    drill = service.offline("rehearse", service.data("keeper1"))
    expect(drill.names("ledger_damaged"), "ledger_damaged", drill)
