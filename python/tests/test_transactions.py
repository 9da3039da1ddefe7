import io
import json
from pathlib import Path

import pytest

from kedge.verifier.transactions import transaction

GOLDEN = Path(__file__).parents[2] / "crates/books/tests/golden"


def sized(stream, size):
    return stream.read(int.from_bytes(stream.read(size), "little"))


def leaves_of_format_1(folder):
    blocks = io.BytesIO((folder / "blocks.bin").read_bytes())
    while data := sized(blocks, 4):
        block = io.BytesIO(data[12:])
        _signature, _closes = sized(block, 2), sized(block, 2)
        while leaf := sized(block, 2):
            yield leaf


def whole_leaves(folder):
    leaves = io.BytesIO((folder / "leaves.bin").read_bytes())
    while leaf := sized(leaves, 4):
        yield leaf


@pytest.mark.parametrize(
    ("folder", "leaves"),
    [
        (GOLDEN, leaves_of_format_1),
        *((GOLDEN / it, whole_leaves) for it in ("v2", "v4", "v4/holds", "v4/keepers")),
    ],
)
def test_a_leaf_reads_as_the_service_shows_it(folder, leaves):
    shown = [json.loads(line) for line in (folder / "transactions.jsonl").read_bytes().splitlines()]
    assert {"payment", "account"} < {each["kind"] for each in shown}
    for leaf, expected in zip(leaves(folder), shown, strict=True):
        common = {
            "seqno": expected["seqno"],
            "kind": expected["kind"],
            "time": expected.get("time"),
        }
        has_fields = expected["kind"] in ("payment", "hold", "cancellation", "account")
        assert transaction(leaf) == (expected | common if has_fields else common)
