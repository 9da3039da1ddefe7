"""A real S3 server on loopback, SeaweedFS, whose bucket `locked` has Object Lock."""

import base64
import hashlib
import os
import subprocess
from pathlib import Path
from xml.etree import ElementTree

from rigs.service import LONG, free_port, require, within

KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "testsecret"}
RETENTION = (
    b"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>"
    b"<DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>"
    b"</Rule></ObjectLockConfiguration>"
)


class LockedBucket:
    def __init__(self, site, monkeypatch):
        (folder := site.dir / "seaweed").mkdir()
        command = ["weed", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3"]
        command += ["-master.telemetry=false", "-s3.port.iceberg=0", "-volume.max=64"]
        command += ["-master.volumeSizeLimitMB=64"]
        command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        for part in ("master", "volume", "filer", "s3"):
            port, grpc = free_port(), free_port()
            command += [f"-{part}.port={port}", f"-{part}.port.grpc={grpc}"]
            # No flag moves this file.
            site.callback(Path(f"/tmp/seaweedfs-{part}-grpc-{grpc}.sock").unlink, missing_ok=True)
        with (folder / "log").open("w") as log:
            server = subprocess.Popen(
                command, cwd=folder, stdout=log, stderr=log, env=os.environ | KEYS
            )
        site.callback(server.wait)
        site.callback(server.kill)
        self.url = f"http://127.0.0.1:{port}"
        for name, value in (KEYS | {"AWS_ENDPOINT": self.url}).items():
            monkeypatch.setenv(name, value)
        lock = "x-amz-bucket-object-lock-enabled: true"
        require(within(LONG, lambda: self.call("PUT", "", b"", lock) is not None), "no server")
        require(self.call("PUT", "?object-lock=", RETENTION) is not None, "no Object Lock")
        require(within(LONG, lambda: self.call("PUT", "/ready", b"1") is not None), "no volume")

    def call(self, method, path, body=b"", *headers):
        """The reply's body, or None if the request was refused."""
        digest = base64.b64encode(hashlib.md5(body).digest()).decode()
        headers += ("x-amz-content-sha256: UNSIGNED-PAYLOAD", f"Content-MD5: {digest}")
        headers += ("Content-Type: application/octet-stream",)
        command = ["curl", "-sf", "--noproxy", "127.0.0.1", "-X", method, "--data-binary", "@-"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", ":".join(KEYS.values())]
        command += [f"-H{header}" for header in headers] + [f"{self.url}/locked{path}"]
        done = subprocess.run(command, input=body, capture_output=True, check=False)
        return None if done.returncode else done.stdout

    def listed(self, query, tag):
        return [
            it.text
            for it in ElementTree.fromstring(self.call("GET", query)).iterfind(".//{*}" + tag)
        ]
