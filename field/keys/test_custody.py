"""Operators whose keys are in a PKCS #11 token, or under a passphrase."""

import json
import os
import pty
import subprocess
from pathlib import Path

import pytest

from rigs.operators import APPROVALS, code, kept
from rigs.service import expect, kedge, program, require
from rigs.tokens import KINDS, SOFTHSM, move_to_token, new_key, new_token, plug_in_token, run

PASSPHRASE = " grüne Tür "


@pytest.fixture(autouse=True)
def home(site, monkeypatch):
    """The operator's own machine, with an empty token."""
    plug_in_token(site, monkeypatch)
    monkeypatch.setenv("HOME", str(site.dir))
    Path("passphrase").write_bytes(PASSPHRASE.encode() + b"\r\n")
    Path("wrong").write_text("0000")


def encrypt(name, *how):
    secret = ["-passout", f"pass:{PASSPHRASE}"]
    run("openssl", "pkcs8", "-topk8", *how, "-in", f"{name}.key", "-out", "sealed", *secret)
    Path("sealed").replace(f"{name}.key")


def by_token(plan, name, *flags, pin="pin"):
    token = ["--pkcs11", SOFTHSM, "--pin-file", pin]
    return kedge("approve", plan, "--cert", f"{name}.pem", *token, *flags)


def by_file(plan, name, passphrase="passphrase"):
    key = ["--key", f"{name}.key", "--passphrase-file", passphrase]
    return kedge("approve", plan, "--cert", f"{name}.pem", *key)


@pytest.fixture
def plan(site):
    plan = {"identity": "ab" * 32, "version": 1, "plan": {"changes": [{"operators_needed": 2}]}}
    (site.dir / "plan.json").write_text(json.dumps(plan | {"signatures": []}))
    return site.dir / "plan.json"


def test_a_recovery_is_approved_from_a_token_and_under_a_passphrase(site):
    service = site.service(**APPROVALS)
    service.pay(5)
    second, third = (service.office / "operators" / f"operator{it}" for it in (2, 3))
    move_to_token(second)
    encrypt(third)
    require(service.recover("--dry-run", "--plan", "plan").ok, "no plan")
    # A key that has signed this one may no longer sign the first.
    first = kedge("approve", "plan", "--show").json["hash"]
    later = service.recover("--dry-run", "--plan", "later", "--supersede", first)
    require(later.ok, later)

    expect(not by_token("later", second, pin="wrong").ok, "a refusal", "a signature")
    for signed in by_token("plan", second), by_file("plan", third), by_token("later", second):
        expect(signed.ok, "a signature", signed)
    again = by_token("plan", second)
    expect(again.names("another recovery"), "the token's key to sign no rival", again)
    recovered = service.recover("--approved", "plan")
    expect(recovered.ok and kept(service) == 5, "a recovery", recovered)


@pytest.mark.parametrize("kind", KINDS)
def test_a_token_signs_with_every_type_of_key(plan, kind):
    new_key("mine", kind)
    unsigned, signers = plan.read_text(), by_file(plan, "mine").json["signers"]
    plan.write_text(unsigned)
    move_to_token("mine")
    signed = by_token(plan, "mine")
    expect(signers and signed.json.get("signers") == signers, "that key's signature", signed)


def test_a_wrong_token_key_or_pin_signs_nothing(plan):
    unsigned = plan.read_text()
    for name in "mine", "other":
        new_key(name)
        move_to_token(name)
    new_token("empty")
    ops = ["--token", "ops"]
    for refused, why in [
        (by_token(plan, "mine"), "--token must name"),
        (by_token(plan, "mine", "--token", "empty"), "no signing key"),
        (by_token(plan, "mine", *ops, "--key-label", "none"), "--key-label must name"),
        (by_token(plan, "mine", *ops, "--key-label", "other"), "is not the key of"),
        (by_token(plan, "mine", *ops, pin="wrong"), "PIN is wrong"),
        (kedge("approve", plan, "--cert", "mine.pem", "--pkcs11", "./pin"), "library"),
    ]:
        expect(not refused.ok and why in refused.text, why, refused)
    expect(plan.read_text() == unsigned, "no signature", plan.read_text())
    signed = by_token(plan, "mine", *ops, "--key-label", "mine")
    expect(signed.json.get("signers"), "a signature", signed)


@pytest.mark.parametrize("how", ["", "-scrypt", "-v2 des3", "-v2 aes128 -v2prf hmacWithSHA1"])
def test_only_its_passphrase_opens_a_key(plan, how):
    new_key("mine")
    encrypt("mine", *how.split())
    refused, signed = by_file(plan, "mine", "wrong"), by_file(plan, "mine")
    expect(code(refused) == "key_invalid", "a refusal", refused)
    expect(signed.json.get("signers"), "a signature", signed)


def test_a_passphrase_is_asked_for_only_at_a_terminal(plan):
    new_key("mine")
    encrypt("mine")
    words = [program(), "approve", plan, "--cert", "mine.pem", "--key", "mine.key"]
    alone = subprocess.run(words, start_new_session=True, capture_output=True, check=False)
    expect(b"give --passphrase-file" in alone.stderr, "a refusal", alone)
    keyboard, terminal = pty.openpty()
    with subprocess.Popen(["setsid", "--ctty", "--wait", *words], stdin=terminal) as asking:
        prompt = os.read(keyboard, 1)
        os.write(keyboard, PASSPHRASE.encode() + b"\n")
    os.close(keyboard)
    os.close(terminal)
    signatures = json.loads(plan.read_text())["signatures"]
    expect(prompt and asking.returncode == 0 and signatures, "a signature", asking)
