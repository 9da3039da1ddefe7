"""The Debian package is installed into a folder that stands for a machine, and purged."""

import os
import subprocess

import pytest

from rigs.manual import ROOT
from rigs.service import expect, known_issue, program


@pytest.mark.skipif(os.geteuid() != 0, reason="installing a package needs root")
@known_issue("the package has no script for its removal")
def test_a_purge_leaves_no_unit_enabled(tmp_path):
    building = [ROOT / "scripts/build-deb", tmp_path]
    environment = os.environ | {"KEDGE": str(program())}
    package = subprocess.check_output(building, env=environment, text=True).strip()
    machine = tmp_path / "machine"
    for folder in ("etc/systemd/system/multi-user.target.wants", "var/lib/dpkg"):
        (machine / folder).mkdir(parents=True)
    flags = [f"--root={machine}", f"--log={tmp_path}/log", "--force-depends,script-chrootless"]
    subprocess.run(["dpkg", *flags, "--install", package], check=True)
    # As `systemctl enable` does.
    link = machine / "etc/systemd/system/multi-user.target.wants/kedge.service"
    link.symlink_to("/lib/systemd/system/kedge.service")
    subprocess.run(["dpkg", *flags, "--purge", "kedge"], check=True)
    expect(not link.is_symlink(), "no unit to stay enabled", link)
