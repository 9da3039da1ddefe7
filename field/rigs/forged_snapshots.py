"""Snapshots that the intruder makes with the service key (docs/formats/snapshots.md, state.md)."""

import struct

import cbor2
from blake3 import blake3
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from rigs import frames
from rigs.encodings import Block, framed, listed, varint, varint_at
from rigs.intruder import TIME_PASSED
from rigs.service import KEEPERS, LONG, open_segment, require, within

TAG, EVIDENCE, LOOT = b"kedge outline 1\n", 3, 1_000_000
# The directory's section that says whether the operators and the banks must sign.
ALL_SIGN, NONE_SIGN = b"\x08\1\1\0", b"\x08\0\0\0"


def append_to_log(data, entries):
    """As if the stopped node had synced them, and lost its power before their verdict."""
    file = open_segment(data)
    own = frames.split(file.read_bytes())[0]
    frames.replace(file, own + [(b"\xffKE\1", entry) for entry in entries], b"")


class Forgery:
    """He closes a segment, for which no evidence is recorded. His snapshot gives B the loot."""

    def __init__(self, intruder, frees_operators=False):
        self.intruder, service = intruder, intruder.service
        intruder.add_cut(service.settings["snapshot_every"])
        self.cut = intruder.twin().tree
        intruder.add_block([TIME_PASSED], commit=self.cut.size)
        # A keeper that lagged as the leader died takes it once it has fetched what comes before.
        is_held = within(LONG, lambda: intruder.twin().deliver().holders == service.keepers)
        require(is_held and intruder.deliver().holders, "a keeper refused his cut")
        self.name = f"{self.cut.size:020}.snapshot"
        folders = [service.data(name) for name in service.keepers]
        for data in folders:
            require(within(LONG, lambda data=data: self._manifest(data)), "his cut is not sealed")
        self.manifest = self._manifest(service.data(KEEPERS[0]))
        self.pieces = within(LONG, lambda: self._state(service.data(KEEPERS[0])))
        require(self.pieces, "the keeper has staged no state")
        self.outline = self._forge(frees_operators)
        digests = blake3(self.outline).digest() + bytes(32) + blake3(self.manifest).digest()
        self.evidence = struct.pack(">QQ", 0, self.cut.size) + digests
        self.tree, self.entries = intruder.twin().tree, []
        self.leaf = struct.pack(">QB", self.tree.size + 1, EVIDENCE) + self.evidence

    def record(self):
        """Makes the `entries` that would add its evidence to the keepers' log."""
        twin = self.intruder.twin()
        twin.add_block([(EVIDENCE, self.evidence)])
        self.entries, (self.leaf,) = twin.unsent, Block(twin.unsent[0]).leaves()

    def plant(self, data):
        """Puts it in a data directory or an archive, and gives its file."""
        (data / "snapshots/pieces").mkdir(parents=True, exist_ok=True)
        for piece in [*self.pieces.values(), self.outline]:
            if not (file := data / "snapshots/pieces" / blake3(piece).hexdigest()).exists():
                file.write_bytes(piece)
        base = blake3(self.outline).digest() + varint(len(self.outline))
        body = listed(self._receipt()) + base + b"\0" + self.cut.encoded() + listed(self.manifest)
        (data / "snapshots" / self.name).write_bytes(framed(b"P\2", body))
        return data / "snapshots" / self.name

    def _manifest(self, data):
        for file in data.glob(f"ledger/*-{self.cut.size:020}-*.segment"):
            found = frames.split(file.read_bytes())[0]
            return next((bytes(body) for tag, body in found if tag[2:3] == b"M"), None)
        return None

    def _state(self, data):
        """The pieces of any whole state there, by their hashes. Its outline is under `None`."""
        files = [it for it in data.glob("snapshots/pieces/*") if len(it.name) == 64]
        pieces = {bytes.fromhex(it.name): it.read_bytes() for it in files}
        for outline in (it for it in pieces.values() if it.startswith(TAG)):
            own = {name: it for name, it in pieces.items() if name in outline}
            if len(own) == self._entries(outline)[0]:
                return own | {None: outline}
        return None

    @staticmethod
    def _entries(outline):
        peaks, at = varint_at(outline, varint_at(outline, len(TAG) + 1)[1])
        return outline[at + 32 * peaks :]

    def _forge(self, frees_operators):
        entries = self._entries(self.pieces.pop(None))

        def replace(at, change):
            piece = change(self.pieces.pop(entries[at : at + 32]))
            self.pieces[blake3(piece).digest()] = piece
            return entries[:at] + blake3(piece).digest() + entries[at + 32 :]

        def steal(balances):
            payer, payee = struct.unpack("<qq", balances)
            return struct.pack("<qq", payer - LOOT, payee + LOOT)

        def free(directory):
            require(directory.count(ALL_SIGN) == 1, "the directory has another layout")
            return directory.replace(ALL_SIGN, NONE_SIGN)

        entries = replace(entries.index(b"\3\0\x10") + 3, steal)
        if frees_operators:
            entries = replace(varint_at(entries, 2)[1], free)
        return TAG + self.cut.encoded() + entries

    def _receipt(self):
        """For its leaf, right after the keepers' log (docs/formats/signed.md)."""
        intruder, before = self.intruder, self.tree
        tree, (ledger, epoch, *_) = intruder.twin().tree, intruder.last.fields()
        tree.size, tree.peaks = before.size, list(before.peaks)
        tree.add([self.leaf])
        signer = intruder.key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
        claims = [signer, ledger, epoch, tree.size]
        head = cbor2.dumps({1: -8, 3: "application/kedge.receipt.v1", 395: 1, -70001: claims})
        proof = cbor2.dumps([tree.size, before.size, before.peaks[::-1]])
        signature = intruder.key.sign(cbor2.dumps(["Signature1", head, b"", tree.root()]))
        unprotected = {396: {-1: [proof]}, -70002: self.leaf}
        return cbor2.dumps(cbor2.CBORTag(18, [head, unprotected, None, signature]))
