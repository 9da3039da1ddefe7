"""A segment's list of ids is derived from its entries, so damage to it must not stop payments."""

import zlib

import pytest

from rigs.alterations import lose_disks
from rigs.archives import archived_service, pay_into_archive
from rigs.frames import header
from rigs.keepers import payment
from rigs.operators import await_evidence, kept
from rigs.service import LONG, THREE, expect, require


def alter_ids(file, mends):
    content, at = bytearray(file.read_bytes()), 0
    while content[at + 2] != ord("F"):
        at += 16 + int.from_bytes(content[at + 4 : at + 8])
    length = int.from_bytes(content[at + 4 : at + 8])
    content[at + 16 + length // 2] ^= 1
    if mends:
        checksum = zlib.crc32(content[at + 16 : at + 16 + length])
        content[at : at + 16] = header(bytes(content[at : at + 4]), length, checksum)
    file.write_bytes(content)


@pytest.mark.parametrize(("damage", "segment"), [("rot", 0), ("mended", 1)])
def test_a_damaged_list_of_ids_in_the_archive_stops_no_payment(site, damage, segment):
    service, archive = archived_service(site, snapshot_every=100)
    for part in range(3):
        rows = [payment(f"{part}-{row}")["payments"][0] for row in range(110)]
        service.seqno = service.ask("/v1/payments", {"payments": rows}, seconds=LONG)[1]["results"][
            -1
        ]["seqno"]
        await_evidence(service, *THREE)
    pay_into_archive(service, 1)
    service.lose_keepers()
    lose_disks(service)
    file = sorted(archive.glob("ledger/*.segment"))[segment]
    alter_ids(file, damage == "mended")
    service.start()
    require((recovery := service.recover_as_advised()).ok, recovery)
    status, reply = service.ask("/v1/payments", payment("fresh"), seconds=LONG)
    expect(status == 200, "a new payment to settle", (reply, service.alarms()))
    before = kept(service)
    status, reply = service.ask("/v1/payments", payment(f"{segment}-7"), seconds=LONG)
    expect((status, kept(service)) == (200, before), "a repeat to pay nothing", reply)
