"""No rotation leaves the operator with a key that the commands cannot use."""

import subprocess

import pytest

from rigs.service import expect, kedge


@pytest.mark.parametrize("curve", ["prime256v1", "secp384r1"])
@pytest.mark.parametrize("form", ["compressed", "uncompressed"])
def test_a_rotation_is_refused_or_its_key_works(site, curve, form):
    office = site.service(names=["replica1"]).office
    for words in (
        f"ecparam -name {curve} -genkey -noout -out first.key",
        f"ec -in first.key -conv_form {form} -out next.key",
        "req -x509 -new -key next.key -subj /CN=next -out next.pem",
    ):
        subprocess.run(["openssl", *words.split()], cwd=office, check=True, capture_output=True)
    rotation = kedge("key", "rotate", office / "operator.pem", office / "next.pem", "--dir", office)
    is_refused = rotation.names("nobody could connect")
    assert is_refused == (form == "compressed"), rotation
    key = "operator" if is_refused else "next"
    flags = "--cert", office / f"{key}.pem", "--key", office / f"{key}.key"
    expect((read := kedge("directory", "--dir", office, *flags)).ok, "a way in", read)
