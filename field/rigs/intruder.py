"""An intruder on the replicas of a test's own service, who speaks to its keepers as the leader.

He has a replica's key and the service key, and none of a bank's, an operator's or a keeper's.
"""

import copy
import secrets
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from hashlib import sha256
from typing import NamedTuple

from blake3 import blake3
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from rigs import frames
from rigs.encodings import (
    BLOCK,
    CANCELLATION,
    CHANGE,
    MEMBERS,
    TIME_BYTES,
    Block,
    Tree,
    envelope,
    framed,
    listed,
    masked,
    outline,
    varint,
    varint_at,
)
from rigs.forgeries import spki
from rigs.service import LONG, require

# Leaves, each a kind and a body. The keepers take the first, and refuse the second.
TIME_PASSED = CHANGE, bytes([27])
UNSIGNED = CANCELLATION, listed(b"bank") + listed(b"unsigned")
ENTRY = b"\xffKE\1"
# The variants of `Call` and `KeeperCall` in crates/protocol.
FILES, KEEPER = b"\2", b"\4"
KEEP, FIND_IDS, VOUCH_FOR = b"\0", b"\x0b", b"\x0e"


class Delivered(NamedTuple):
    """The keepers that answered that they hold all of it, and the others' refusals."""

    holders: list
    refusals: set


def snapshot_every(count):
    """The leaf that changes this setting."""
    return CHANGE, b"\7" + varint(count)


def service_key(service, name):
    (file,) = service.node(name).glob("service-*.key")
    return load_pem_private_key(file.read_bytes(), None)


def entries_on(data):
    """The bodies of a stopped node's entries, in a ledger's first epoch."""
    found = (frames.split(file.read_bytes())[0] for file in data.glob("ledger/*.segment"))
    entries = {bytes(body[8:16]): bytes(body) for it in found for tag, body in it if tag == ENTRY}
    return [entries[index] for index in sorted(entries)]


def value(reply):
    require(reply.startswith(b"\0"), f"a call was refused: {reply}")
    return reply[varint_at(reply, 1)[1] :]


class Intruder:
    """He kills the replicas, in a ledger's first epoch, and goes on from where their logs end."""

    def __init__(self, service):
        require(service.opens(), "some node is behind")
        self.service, self.name = service, service.leader()
        service.kill(*service.replicas)
        self.key, self.links = service_key(service, self.name), {}
        self.tree, self.blocks, self.unsent, self.after = Tree(), [], [], None
        logs = (entries_on(service.data(name)) for name in service.replicas)
        waiting = []
        for entry in max(logs, key=lambda log: log[-1][:16]):
            waiting.append(entry)
            if entry[16] == BLOCK and (block := Block(entry)).records:
                self.blocks.append(block)
                self.tree.add(block.leaves())
                self.unsent, waiting = self.unsent + waiting, []
                if self.tree.size <= service.seqno or not self.after:
                    self.unsent, self.after = [], (self.tree.size, self.tree.root())
        self.last, self.index = self.blocks[-1], self.blocks[-1].index
        require(self.last.fields()[4] == self.tree.root(), "the ledger has another root")
        # The leader records some things by itself, and may have died before it passed them on.
        if self.unsent:
            self.deliver()

    def twin(self):
        """One who goes on from the same end, for another keeper or another attempt."""
        other = copy.copy(self)
        other.tree, other.unsent, other.links = copy.deepcopy(self.tree), list(self.unsent), {}
        return other

    def take_back(self):
        """Goes on from before the ledger's last block, which he gives."""
        *self.blocks, taken = self.blocks
        self.tree, self.index = Tree(), self.blocks[-1].index
        self.tree.add(leaf for block in self.blocks for leaf in block.leaves())
        self.after = self.tree.size, self.tree.root()
        return taken

    def add_again(self, block):
        """Books a block's one order and its leaves once more."""
        (kind, body), *leaves = block.bodies()
        stamp, seed = self.stamp(), masked(block.stamp, block.first, body[2:34])
        self.add_block([(kind, body[:2] + self.masked(stamp, 0, seed) + body[34:]), *leaves], stamp)

    def stamp(self, time=None):
        """A new one, for that time in milliseconds, or else for the time of the last true block."""
        time = time.to_bytes(TIME_BYTES) if time else self.last.stamp[:TIME_BYTES]
        return time + secrets.token_bytes(32)

    def masked(self, stamp, place, secret):
        """As the leaf at that place in the next block holds it."""
        return masked(stamp, self.tree.size + 1 + place, secret)

    def add_members(self, membership):
        self.index += 1
        self.unsent.append(struct.pack(">QQB", self.last.term, self.index, MEMBERS) + membership)

    def add_block(self, leaves, stamp=None, closes=False, commit=None):
        """Each leaf is a kind and a body. The header says that all up to `commit` is released."""
        block, self.index = copy.copy(self.last), self.index + 1
        block.index, block.first, block.stamp = (
            self.index,
            self.tree.size + 1,
            stamp or self.stamp(),
        )
        numbered = enumerate(leaves, block.first)
        block.records = [struct.pack(">QB", at, kind) + body for at, (kind, body) in numbered]
        self.tree.add(block.leaves())
        commit = self.after[0] if commit is None else commit
        place = *block.fields()[:3], self.tree.size, self.tree.root(), commit
        block.header = envelope(self.key, "block", *place)
        block.closes = self.tree.encoded() if closes else b""
        self.unsent.append(block.entry())

    def add_cut(self, every=200_000, **more):
        """Closes the segment, as a leader may: it lowers `snapshot_every`, and puts it back."""
        self.add_block([snapshot_every(1), snapshot_every(every)], closes=True, **more)

    def deliver(self, keepers=None, pack=bytes):
        """Gives these keepers, or all, what was added since the last delivery."""
        digest = blake3(b"".join(map(outline, self.unsent))).digest()
        entries = [listed(pack(framed(b"E\1", entry))) for entry in self.unsent]
        delivery = varint(self.after[0]) + self.after[1]
        delivery += listed(envelope(self.key, "committed", digest))
        delivery += varint(len(entries)) + b"".join(entries)
        call, keepers = KEEP + b"\0\1" + delivery + b"\0", keepers or self.service.keepers
        self.after, self.unsent = (self.tree.size, self.tree.root()), []
        with ThreadPoolExecutor(len(keepers)) as pool:
            replies = list(pool.map(lambda keeper: self.call(call, keeper), keepers))
        holders = [it for it, reply in zip(keepers, replies, strict=True) if self.after[1] in reply]
        return Delivered(holders, {reply for reply in replies if not reply.startswith(b"\0")})

    def connect(self, keeper):
        context, own = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), self.service.node(self.name)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(own / "node.pem", own / "node.key")
        context.set_alpn_protocols(["kedge-peer/4"])
        address = "127.0.0.1", self.service.ports[keeper]
        return context.wrap_socket(socket.create_connection(address, LONG))

    def for_keeper(self, call):
        """Makes a `Call` of a `KeeperCall`."""
        return KEEPER + sha256(spki(self.key)).digest() + call

    def frame(self, call, number=0):
        """A `Call` as a connection carries it."""
        body = b"\1" + varint(number) + call
        return len(body).to_bytes(4) + body

    def ask(self, call, keeper):
        """Sends a `Call`, on the connection in `links` if there is one, and gives the reply."""
        with (
            suppress(OSError),
            self.links.pop(keeper, None) or self.connect(keeper) as link,
            link.makefile("rb") as replies,
        ):
            link.sendall(self.frame(call))
            while frame := replies.read(int.from_bytes(replies.read(4))):
                if frame.startswith(b"\1\0"):
                    return frame[2:]
        return b"no answer"

    def call(self, call, keeper):
        """The same for a `KeeperCall`."""
        return self.ask(self.for_keeper(call), keeper)

    def files(self, keeper, folder):
        """The name and the length of each file in a keeper's folder, as any replica may ask."""
        reply, found = value(self.ask(FILES + b"\0" + listed(folder.encode()), keeper)), {}
        count, at = varint_at(reply)
        for _ in range(count):
            length, start = varint_at(reply, at)
            found[reply[start : start + length].decode()], at = varint_at(reply, start + length)
        return found

    def read(self, keeper, name, length):
        content = b""
        while len(content) < length:
            part = listed(name.encode()) + varint(len(content)) + varint(length)
            reply = value(self.ask(FILES + b"\1" + part, keeper))
            content += reply[varint_at(reply, 1)[1] :]
        return content
