"""Whatever a client's own files hold, it gives a right answer or an error that it documents."""

import json
import shutil
from contextlib import suppress

import pytest

from kedge import Client, KedgeError
from real_cluster import PAYER

WRONG = [None, True, -1, 2**70, float("inf"), "", "x", [], [[]], {}, {"x": 1}]
NOT_JSON = [b"", b"\0" * 512, b"\xff{", b"[" * 100_000]


def spoilt(value):
    """Each way of making one part of `value` wrong, or of leaving it out."""
    yield from WRONG
    if isinstance(value, dict):
        for name, part in value.items():
            yield {other: value[other] for other in value if other != name}
            yield from (value | {name: wrong} for wrong in spoilt(part))
    elif isinstance(value, list) and value:
        yield from ([wrong, *value[1:]] for wrong in spoilt(value[0]))


@pytest.mark.parametrize("name", ["service.pem.state", "service.pem.state.seen"])
def test_no_damage_to_a_file_crashes_the_client(cluster, tmp_path, name):
    def read(folder, patience=60.0):
        keys = cluster.home / "banks/bank01"
        files = {"certificate": f"{keys}.pem", "key": f"{keys}.key"}
        with Client(
            cluster.urls(), identity=folder / "service.pem", patience=patience, **files
        ) as client:
            assert client.account(PAYER).credit_limit == 10**6

    (whole := tmp_path / "whole").mkdir()
    shutil.copy(cluster.identity, whole)
    read(whole)
    damages = [json.dumps(each).encode() for each in spoilt(json.loads((whole / name).read_text()))]

    def damaged(number, contents):
        folder = shutil.copytree(whole, tmp_path / str(number))
        (folder / name).write_bytes(contents)
        return folder

    crashes = {}
    for number, damage in enumerate(NOT_JSON + damages):
        try:
            if damage in NOT_JSON:
                read(damaged(number, damage))
                continue
            # A checkpoint that the ledger has yet to reach keeps it waiting.
            with suppress(KedgeError):
                read(damaged(number, damage), patience=0.2)
        except Exception as crash:
            crashes[repr(crash)[:200]] = damage[:2000]
    assert not crashes, "\n".join(crashes)
