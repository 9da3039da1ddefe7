"""Folders that releases wrote, frozen for ever, come back whole and open with keepers.

Each service was recovered once. Its payment with the id `golden` came before that. That of 0.6.0
requires signatures and two approvals, has holds and a closing, and has changed its keepers.
"""

import json
import shutil
from pathlib import Path

import pytest

from rigs.releases import STATE, expect_kept_whole, state, take_the_last_resort
from rigs.service import THREE, expect

GOLDEN = Path(__file__).parents[2] / "crates/node/tests/golden"
PARTS = "replica", "backup", "archive"
NOBODY = (
    'identity = "service.pem"\ncertificate = "operator.pem"\nkey = "operator.key"\nreplicas = []\n'
)


@pytest.mark.parametrize(
    "folder",
    [
        *(f"{it}/with-keepers/{part}" for it in ("0.5.0", "0.6.0") for part in (*PARTS, "keeper")),
        *(f"0.5.0/without-keepers/{part}" for part in PARTS),
    ],
)
def test_a_golden_folder_comes_back_whole(site, folder):
    frozen = (GOLDEN / folder).parent
    stored = json.loads((frozen / "state.json").read_text())
    office = shutil.copytree(frozen / "office", site.dir / "office")
    (office / "operator.toml").write_text(NOBODY)
    service, copy = (
        site.machines(office, THREE),
        shutil.copytree(GOLDEN / folder, site.dir / "copy"),
    )
    if folder.endswith("archive"):
        service.init("--add", archive=copy)
    else:
        for command in "rehearse", "rehearse --full-replay":
            assert state(command, copy, service.identity) == [stored[part] for part in STATE]
        state("audit", copy, service.identity)
        service.init("--add")
        shutil.copytree(copy, service.data("replica1"), dirs_exist_ok=True)
    service.start()
    flags = () if folder.endswith("archive") else ("--without-archive",)
    needs_approvals = (office / "operators").exists()
    flags = "--onto", ",".join(THREE), *flags
    recovery = take_the_last_resort(service, *flags, needs_approvals=needs_approvals)
    expect(recovery.json["seqno"] == stored["seqno"], f"seqno {stored['seqno']}", recovery)

    assert service.as_bank("acknowledge", recovery.json["epoch"] + 1).ok
    again = {"id": "golden", "from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    (result,) = service.ask("/v1/payments", {"payments": [again]})[1]["results"]
    expect(result.get("repeated"), "the first answer", result)
    service.paid = service.requests = stored["payments"]
    expect_kept_whole(service, needs_approvals, stored.get("other_payments", 0))
