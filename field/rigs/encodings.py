"""The ledger's bytes, as docs/formats/ describes them, for tests that write their own."""

import re
import struct
import zlib
from functools import reduce
from hashlib import sha256

import cbor2
from blake3 import blake3

from rigs import frames

# The kinds of entry, and of leaf.
BLANK, MEMBERS, BLOCK = range(3)
PLAIN_PAYMENT, ACCOUNT, EVIDENCE, CHANGE, PAYMENT, CANCELLATION = 1, 2, 3, 6, 9, 10
ID_RUNS, ORDER, OMITTED, VOUCHING = 13, 14, 15, 18
STAMP_BYTES, TIME_BYTES, SALT_BYTES = 38, 6, 16
ZSTD_BLOCK = 128 << 10


def short(text):
    return bytes([len(text)]) + text.encode()


def medium(data):
    return struct.pack("<H", len(data)) + data


def mediums(data):
    at = 0
    while at < len(data):
        end = at + 2 + int.from_bytes(data[at : at + 2], "little")
        yield bytes(data[at + 2 : end])
        at = end


def varint(number):
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + varint(number >> 7)


def varint_at(data, at=0):
    """The number at that place, and where it ends."""
    number = shift = 0
    while True:
        number, shift, at = number | (data[at] & 0x7F) << shift, shift + 7, at + 1
        if data[at - 1] < 0x80:
            return number, at


def listed(data):
    return varint(len(data)) + data


def framed(tag, body):
    return frames.header(b"\xffK" + tag, len(body), zlib.crc32(body)) + body


def packed(frame):
    """As a leader may send it: in Zstandard, padded to an eighth. Only runs of zeros shrink."""
    out = bytearray(struct.pack("<IBI", 0xFD2FB528, 0xA0, len(frame)))
    for at, part in enumerate(re.split(rb"(\0{64,})", frame)):
        for start in range(0, len(part), ZSTD_BLOCK):
            block, is_run = part[start : start + ZSTD_BLOCK], at % 2
            out += (len(block) << 3 | is_run << 1).to_bytes(3, "little")
            out += b"\0" if is_run else block
    padding = max(0, len(frame) // 8 - len(out))
    return bytes(out) + b"\1\0\0" + struct.pack("<II", 0x184D2A50, padding) + bytes(padding)


def envelope(key, kind, *fields):
    head, body = cbor2.dumps({1: -8, 3: f"application/kedge.{kind}.v1"}), cbor2.dumps(fields)
    signature = key.sign(cbor2.dumps(["Signature1", head, b"", body]))
    return cbor2.dumps(cbor2.CBORTag(18, [head, {}, body, signature]))


def masked(stamp, seqno, secret):
    """Hides 32 bytes as the leaf with that seqno does under that stamp, or bares them again."""
    pad = blake3(seqno.to_bytes(8), key=stamp[TIME_BYTES:]).digest()
    return bytes(a ^ b for a, b in zip(secret, pad, strict=True))


class Block:
    """The block in the body of an entry's frame."""

    def __init__(self, entry):
        self.term, self.index = struct.unpack_from(">QQ", entry)
        self.first, count = struct.unpack_from("<QI", entry, 17)
        end = 29 + (STAMP_BYTES if count >> 31 else 0)
        self.stamp = bytes(entry[29:end])
        self.header, self.closes, *self.records = mediums(entry[end:])

    def bodies(self):
        """The kind and the body of each leaf."""
        return [(record[8], record[9:]) for record in self.records]

    def leaves(self):
        """As they are hashed: each with its time and its salt."""
        if not self.records:
            return
        time, secret = self.stamp[:TIME_BYTES], self.stamp[TIME_BYTES:]
        salts = blake3(key=secret).digest(SALT_BYTES * len(self.records))
        for at, record in enumerate(self.records):
            kind = record[8] | (0x80 if record[8] > ACCOUNT else 0)
            salt = salts[SALT_BYTES * at : SALT_BYTES * (at + 1)]
            yield record[:8] + bytes([kind]) + record[9:] + time + salt

    def fields(self):
        """The ledger, the epoch, the term, the size, the root and the commit point."""
        return cbor2.loads(cbor2.loads(self.header).value[2])

    def entry(self):
        count = struct.pack("<QI", self.first, len(self.records) | bool(self.stamp) << 31)
        rest = b"".join(map(medium, [self.header, self.closes, *self.records]))
        return struct.pack(">QQB", self.term, self.index, BLOCK) + count + self.stamp + rest


def outline(entry):
    """The part of an entry that a delivery's signature covers."""
    term, index, kind = struct.unpack_from(">QQB", entry)
    members = b"\1" + entry[17:] if kind == MEMBERS else b"\0"
    if kind != BLOCK:
        return varint(term) + varint(index) + members + b"\0"
    block = Block(entry)
    place = listed(block.header) + varint(block.first) + varint(len(block.records))
    closes = bytes([bool(block.closes)]) + block.closes
    return varint(term) + varint(index) + members + b"\1" + place + closes


class Tree:
    """That of RFC 9162."""

    def __init__(self):
        self.size, self.peaks = 0, []

    def add(self, leaves):
        for leaf in leaves:
            node, pairs = sha256(b"\0" + leaf).digest(), self.size
            while pairs & 1:
                node, pairs = sha256(b"\1" + self.peaks.pop() + node).digest(), pairs >> 1
            self.peaks.append(node)
            self.size += 1

    def encoded(self):
        return b"\0" + varint(self.size) + varint(len(self.peaks)) + b"".join(self.peaks)

    def root(self):
        return reduce(lambda right, left: sha256(b"\1" + left + right).digest(), self.peaks[::-1])
