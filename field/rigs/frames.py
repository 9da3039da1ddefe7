"""The frames of a segment's file."""

import struct
import zlib


def last_long_frame(log):
    start, found = 0, None
    while start + 16 <= len(log):
        end = start + 16 + int.from_bytes(log[start + 4 : start + 8], "big")
        found, start = (range(start, end) if end - start > 100_000 else found), end
    return found


def header(tag, length, checksum):
    start = tag + struct.pack(">II", length, checksum)
    return start + struct.pack(">I", zlib.crc32(start))
