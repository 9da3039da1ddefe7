"""The Python follower gives the same verdicts as the service's own."""

import json
from pathlib import Path

import pytest

from kedge.verifier import Rejected
from kedge.verifier.succession import follow, verify

GOLDEN = Path(__file__).parents[2] / "crates/trust/tests/golden/successions.jsonl"
CASES = [json.loads(line) for line in GOLDEN.read_text(encoding="utf-8").splitlines()]


@pytest.mark.parametrize("case", CASES, ids=[case["name"] for case in CASES])
def test_golden_successions(case):
    lineage = case["lineage"]
    if case["verdict"] == "follows":
        followed = follow(lineage, case["held"], case["pinned"])
        assert followed.certificate == lineage["certificate"]
        assert followed.roster == lineage["rosters"][-1]["statement"]
    else:
        with pytest.raises(Rejected) as refusal:
            follow(lineage, case["held"], case["pinned"])
        assert refusal.value.code == case["verdict"]


@pytest.mark.parametrize("field", ["certificate", "links", "rosters", "successions"])
@pytest.mark.parametrize("junk", [None, 7, "zz", [], [{}], {"a": 1}])
def test_a_malformed_reply_is_only_invalid(field, junk):
    case = next(case for case in CASES if case["name"] == "one-recovery")
    with pytest.raises(Rejected) as refusal:
        follow(case["lineage"] | {field: junk}, case["held"])
    assert refusal.value.code == "succession_invalid"


WITH_PINS = [
    json.loads(line)
    for name in ("approvals.jsonl", "keepers.jsonl")
    for line in GOLDEN.with_name(name).read_text(encoding="utf-8").splitlines()
]


@pytest.mark.parametrize("case", WITH_PINS, ids=lambda case: case["name"])
def test_golden_approvals_and_keepers(case):
    try:
        followed = verify(case["lineage"], case["held"], case["pins"])
        outcome = "approved" if followed.halt else "follows", followed.pins
    except Rejected as refusal:
        outcome = refusal.code, None
    assert outcome == (case["verdict"], case["pinned"] and {"keepers": None} | case["pinned"])
