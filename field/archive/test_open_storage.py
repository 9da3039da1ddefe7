"""What the archive and a mirror's disk can still hide, or cost."""

import struct
import subprocess
import sys
import zlib

import pytest

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.service import expect, program

# A child's peak counts what its parent held, so a small parent starts it.
PEAK = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss << 10)
"""


# A blank; and one voter, who is the only member, with a name and a URL of a byte each.
PAYLOADS = {"blank": b"\0", "members": b"\1" + b"\1\1\7" + b"\1\7\1n\1u" + bytes(32)}


def entry(term, index, payload):
    body = struct.pack(">QQ", term, index) + payload
    header = b"\xffKE\x01" + struct.pack(">II", len(body), zlib.crc32(body))
    return header + struct.pack(">I", zlib.crc32(header)) + body


@pytest.mark.parametrize(("kind", "count"), [("blank", 500_000), ("members", 200_000)])
def test_a_crafted_run_costs_a_reader_little_more_than_its_size(site, kind, count):
    """These entries carry no signature, so whoever can write to the archive can add any number."""
    service, archive = archived_service(site, names=["replica1"])
    pay_into_archive(service, 10)
    service.stop()

    def peak():
        drill = program(), "rehearse", "--data", archive, "--identity", service.identity
        return int(subprocess.check_output([sys.executable, "-c", PEAK, *drill]))

    before, run = peak(), runs(archive)[0]
    *segment, end, start = run.stem.split("-")
    first, content = int(end, 16) ^ (2**64 - 1), run.read_bytes()
    (term,) = struct.unpack_from(">Q", content, 16 + int.from_bytes(content[4:8], "big") + 16)
    indexes = range(first, first + count)
    content += b"".join(entry(term, index, PAYLOADS[kind]) for index in indexes)
    name = "-".join([*segment, f"{indexes.stop ^ (2**64 - 1):016x}", start])
    (crafted := run.with_stem(name)).write_bytes(content)
    times = (peak() - before) / len(content)
    crafted.unlink()
    expect(times < 3, "under three times its size", f"{times:.1f} times")
