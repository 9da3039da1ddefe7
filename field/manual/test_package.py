"""The Debian package, installed into an empty folder that stands for a clean machine."""

import os
import re
import subprocess

import pytest

from rigs.manual import ROOT
from rigs.service import program


@pytest.mark.skipif(os.geteuid() != 0, reason="installing a package needs root")
def test_the_package_brings_the_program_its_unit_and_its_user(tmp_path):
    building = [ROOT / "scripts/build-deb", tmp_path]
    environment = os.environ | {"KEDGE": str(program())}
    package = subprocess.check_output(building, env=environment, text=True).strip()
    machine = tmp_path / "machine"
    for folder in ("etc", "var/lib/dpkg"):
        (machine / folder).mkdir(parents=True)
    flags = [f"--root={machine}", f"--log={tmp_path}/log", "--force-depends,script-chrootless"]
    subprocess.run(["dpkg", *flags, "--install", package], check=True)

    unit = (machine / "lib/systemd/system/kedge.service").read_text()
    settings = dict(re.findall(r"^(\w+)=(\S+)", unit, re.M))
    users = [line.split(":")[0] for line in (machine / "etc/passwd").read_text().splitlines()]
    assert users == [settings["User"]]
    installed = f"{machine}{settings['ExecStart']}"
    versions = {subprocess.check_output([it, "--version"]) for it in (installed, program())}
    assert len(versions) == 1
