"""Keys of every kind, and a PKCS #11 token to keep them in."""

import subprocess
from pathlib import Path

from rigs.service import require

SOFTHSM = "/usr/lib/softhsm/libsofthsm2.so"
PIN = "4711"
KINDS = {
    **{curve: ["EC", "-pkeyopt", f"group:{curve}"] for curve in ("P-256", "P-384", "P-521")},
    "Ed25519": ["ed25519"],
    "RSA": ["RSA"],
}


def run(*words):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False)
    require(done.returncode == 0, f"{words}: {done.stdout} {done.stderr}")


def plug_in_token(site, monkeypatch):
    """Goes to the site's folder, which gets an empty token, and its PIN in the file `pin`."""
    (site.dir / "tokens").mkdir()
    monkeypatch.chdir(site.dir)
    monkeypatch.setenv("SOFTHSM2_CONF", str(site.dir / "softhsm2.conf"))
    Path("softhsm2.conf").write_text(f"directories.tokendir = {site.dir / 'tokens'}\n")
    Path("pin").write_text(PIN + "\n")
    new_token("ops")


def new_token(label):
    run("softhsm2-util", "--init-token", "--free", "--label", label, "--pin", PIN, "--so-pin", PIN)


def new_key(name, kind="P-256"):
    run("openssl", "genpkey", "-algorithm", *KINDS[kind], "-out", f"{name}.key")
    run("openssl", "req", "-x509", "-key", f"{name}.key", "-subj", "/CN=op", "-out", f"{name}.pem")


def move_to_token(name):
    label = Path(name).name
    place = ["--token", "ops", "--pin", PIN, "--label", label, "--id", label.encode().hex()]
    run("softhsm2-util", "--import", f"{name}.key", *place)
    Path(f"{name}.key").unlink()
