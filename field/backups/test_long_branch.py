"""An audit reads a lost branch's segment whole, however long it is."""

import shutil
import struct
import zlib

from rigs.frames import header
from rigs.images import go_back, take_images
from rigs.service import LONG, expect, require, sealed_ends, within

PADDING = 1 << 30
OFFSETS = struct.Struct(">7Q")


def lengthen(segment):
    """Pads its delta, which nothing vouches for on a lost branch, with a hole in the file."""
    content = segment.read_bytes()
    *earlier, delta, manifest, summary = OFFSETS.unpack(content[-OFFSETS.size :])
    body, trailer = content[delta + 16 : manifest], len(content) - OFFSETS.size - 16
    checksum, zeros = zlib.crc32(body), bytes(1 << 20)
    for _ in range(PADDING // len(zeros)):
        checksum = zlib.crc32(zeros, checksum)
    offsets = OFFSETS.pack(*earlier, delta, manifest + PADDING, summary + PADDING)
    with segment.open("wb") as file:
        file.write(content[:delta])
        file.write(header(content[delta : delta + 4], len(body) + PADDING, checksum) + body)
        file.seek(PADDING, 1)
        file.write(content[manifest:trailer])
        file.write(header(content[trailer : trailer + 4], len(offsets), zlib.crc32(offsets)))
        file.write(offsets)


def test_a_lost_branchs_segment_of_over_a_gibibyte_is_sound(site):
    service = site.service(names=["replica1"])
    images, data = take_images(service, site.dir / "images"), service.data("replica1")
    service.pay(1100, "lost")
    require(within(LONG, lambda: sealed_ends(data)), "nothing was sealed")
    name = min(data.glob("ledger/*.segment")).name
    shutil.copy(data / "ledger" / name, site.dir)
    go_back(service, images, "rollback")
    require(service.opens(LONG), "the service did not reopen")
    require((recovery := service.recover()).ok, recovery)
    service.pay(1100)
    service.stop()
    lengthen(segment := (site.dir / name).rename(data / "ledger" / name))
    audit = service.offline("audit", data)
    segment.unlink()
    expect(audit.ok and audit.names(segment.name), "it to be named as unused", audit)
