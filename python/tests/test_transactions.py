import io
import json
from pathlib import Path

from kedge.verifier.transactions import transaction

GOLDEN = Path(__file__).parents[2] / "crates/books/tests/golden"


def golden_leaves():
    def sized(stream, size):
        return stream.read(int.from_bytes(stream.read(size), "little"))

    blocks = io.BytesIO((GOLDEN / "blocks.bin").read_bytes())
    while data := sized(blocks, 4):
        block = io.BytesIO(data[12:])
        _signature, _closes = sized(block, 2), sized(block, 2)
        while leaf := sized(block, 2):
            yield leaf


def test_a_leaf_reads_as_the_service_shows_it():
    shown = [json.loads(line) for line in (GOLDEN / "transactions.jsonl").read_bytes().splitlines()]
    assert {"payment", "account"} < {each["kind"] for each in shown}
    for leaf, expected in zip(golden_leaves(), shown, strict=True):
        if expected["kind"] not in ("payment", "account"):
            expected = {"seqno": expected["seqno"], "kind": expected["kind"]}
        assert transaction(leaf) == expected | {"time": None}
