"""Orders as the Python client makes them, and as the verifier reads them, against the vectors."""

import json
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import serialization as form
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

from kedge.orders.items import of_request
from kedge.orders.signature import key_in, root_of, salt
from kedge.verifier.authorship import SignedOrder
from kedge.verifier.formats import MALFORMED

GOLDEN = Path(__file__).parents[2] / "crates/trust/tests/golden/orders"
VECTORS = json.loads((GOLDEN / "vectors.json").read_bytes())
REQUESTS = json.loads((GOLDEN / "requests.json").read_bytes())
KEYS = {
    "Ed25519": ed25519.Ed25519PrivateKey.generate,
    "P256": lambda: ec.generate_private_key(ec.SECP256R1()),
    "P384": lambda: ec.generate_private_key(ec.SECP384R1()),
    "P521": lambda: ec.generate_private_key(ec.SECP521R1()),
    "Rsa": lambda: rsa.generate_private_key(65537, 2048),
}


@pytest.mark.parametrize("case", VECTORS["cases"], ids=lambda case: case["name"])
def test_an_order_gets_its_listed_verdict(case):
    try:
        verdict = SignedOrder.read(bytes.fromhex(case["order"])).author() or "BadSignature"
    except MALFORMED:
        verdict = "Malformed"
    assert verdict == case["verdict"]


@pytest.mark.parametrize("kind", KEYS)
def test_every_kind_of_key_signs_the_listed_message(kind):
    pem = KEYS[kind]().private_bytes(
        form.Encoding.PEM, form.PrivateFormat.PKCS8, form.NoEncryption()
    )
    seed, noon = bytes.fromhex(VECTORS["seed"]), 1_800_000_000_000
    root = root_of(list(map(bytes.fromhex, VECTORS["items"])), seed)
    fields = [bytes([2]) * 16, None, False, False, 2, root, noon, noon + 60_000, None]
    order = SignedOrder.read(key_in(pem).signed(fields))
    assert [salt(seed, at).hex() for at in (0, 1)] == VECTORS["salts"]
    assert order.message.hex() == VECTORS["message"] and order.author()


@pytest.mark.parametrize("case", REQUESTS["cases"], ids=lambda case: case["name"])
def test_a_request_has_its_listed_items(case):
    items, is_atomic = of_request(REQUESTS["bank"], case["path"], case["body"])
    assert ([item.hex() for item in items], is_atomic) == (case["items"], case["atomic"])
    assert root_of(items, bytes.fromhex(REQUESTS["seed"])).hex() == case["root"]
