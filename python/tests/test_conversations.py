"""The Python follower passes the recorded conversations that the Rust client and the nodes pass."""

import json
from pathlib import Path

import pytest

from kedge import Halted, follower
from kedge.transport import Answered, Broken, NotSent, Response
from kedge.verifier import Anchor

CRATES = Path(__file__).parents[2] / "crates"


def lines(path):
    return [json.loads(line) for line in (CRATES / path).read_text(encoding="utf-8").splitlines()]


CASES = {
    case["name"]: case
    for name in ("approvals", "keepers")
    for case in lines(f"trust/tests/golden/{name}.jsonl")
}


def verdict(talk, case):
    def ask(path):
        if path not in talk["answers"]:
            raise Broken("no answer")
        status, body = talk["answers"][path]
        return Response(status, json.dumps(case["lineage"] if body == "lineage" else body).encode())

    held = Anchor.from_pem(case["held"].encode())
    followed = follower.trace(ask, held, case["pins"], talk["is_vouched"])
    anchor = Anchor.from_pem(followed.certificate.encode())
    successor = followed if anchor != held else None
    follower.check_objections(ask, followed, talk["objection"], talk["parent_commits"])
    seen = [(talk["seen"]["seqno"], talk["seen"]["root"])] if talk["seen"] else []
    proved = follower.prove(ask, anchor, seen, successor)
    return "follows" if successor else "owes" if proved.owed else "stays"


@pytest.mark.parametrize(
    "talk", lines("successor/tests/conversations.jsonl"), ids=lambda talk: talk["name"]
)
def test_a_recorded_conversation(talk):
    try:
        outcome = verdict(talk, CASES[talk["case"]])
    except Halted as halted:
        outcome = halted.code
        assert halted.is_drill == (talk["case"] == "a-drill")
    except (Answered, Broken, NotSent):
        outcome = "later"
    assert outcome == talk["bank"]
