"""The Python verifier and `kedge verify` give the same verdict on good and bad files."""

import hashlib
import json
import random
import subprocess
from itertools import product
from pathlib import Path

import pytest

from kedge.verifier.command import main

GOLDEN = Path(__file__).parents[2] / "crates/trust/tests/golden"
CASES = json.loads((GOLDEN / "verdicts.json").read_text())


def arguments(case):
    chain = ["--chain", GOLDEN / case["chain"]] if case["chain"] else []
    paths = ["--identity", GOLDEN / case["identity"], *chain, GOLDEN / case["receipt"]]
    return [str(each) for each in paths]


def verdict(status, printed):
    output = json.loads(printed)
    return ("ok", output["seqno"]) if status == 0 else (output["error"]["code"], None)


def by_python(case, capsys):
    return verdict(main(arguments(case)), capsys.readouterr().out)


def by_kedge(case, program):
    done = subprocess.run([program, "verify", "--json", *arguments(case)], capture_output=True)
    return verdict(done.returncode, done.stdout)


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_python_gives_the_golden_verdict(case, capsys):
    assert by_python(case, capsys) == (case["verdict"], case.get("seqno"))


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_kedge_verify_agrees(case, program, capsys):
    assert by_kedge(case, program) == by_python(case, capsys)


def mutate(rng, data):
    place = rng.randrange(len(data))
    flipped = bytes([data[place] ^ 1 << rng.randrange(8)])
    middle = rng.choice([flipped, flipped, rng.randbytes(1), b"", rng.randbytes(2)])
    return data[:place] + middle + data[place + 1 :]


@pytest.mark.parametrize("part", ["receipt", "chain"])
def test_they_agree_on_mutations_of_the_good_files(part, program, capsys, tmp_path):
    good = [case for case in CASES if case["verdict"] == "ok" and case[part]]
    for seed in range(500):
        rng = random.Random(seed)
        case = rng.choice(good)
        data = (GOLDEN / case[part]).read_bytes()
        if part == "chain":  # With its checksum mended, so that the walk sees the change.
            body = mutate(rng, data[:-32])
            data = body + hashlib.sha256(body).digest()
        else:
            data = mutate(rng, data)
        (tmp_path / part).write_bytes(data)
        mutant = case | {part: tmp_path / part}
        assert by_kedge(mutant, program) == by_python(mutant, capsys), f"seed {seed}"


PEMS = ["newest.pem", "epoch0.pem", "foreign.pem", "bank.pem", "cut-short.pem"]


@pytest.mark.parametrize("pair", [*product(PEMS, repeat=2)], ids="+".join)
def test_they_agree_on_a_file_of_two_certificates(pair, program, capsys, tmp_path):
    both = tmp_path / "both.pem"
    both.write_bytes(b"\n".join((GOLDEN / name).read_bytes() for name in pair))
    case = {"identity": both, "chain": None, "receipt": "fresh.receipt"}
    assert by_kedge(case, program) == by_python(case, capsys)
