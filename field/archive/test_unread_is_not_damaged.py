"""A bucket that does not answer is never said to lack a file, or to hold a damaged one."""

import re
import ssl
import subprocess
from pathlib import Path

import pytest

from rigs.bucket import Bucket
from rigs.service import expect, kedge, require


def archived_ledger(site, bucket, size="2MB", every=1000):
    """Gives the flags that name it."""
    place = "--archive", "s3://b/p"
    shape = "--size", size, "--snapshot-every", every, "--accounts", 100
    require((made := kedge("synth", "--dir", site.dir / "s", *shape, *place)).ok, made)
    data = next(site.dir.rglob("snapshots")).parent
    for file in filter(Path.is_file, data.glob("snapshots/**/*")):
        bucket.objects[f"p/{file.relative_to(data)}"] = file.read_bytes()
    place += "--identity", site.dir / "s/service.pem"
    require((marked := kedge("archive", "init", *place)).ok, marked)
    return place


def refuse(bucket, paths, status, code):
    class Refusing(Bucket):
        def do_GET(self):
            if re.search(paths, self.path):
                return self.reply(status, f"<Error><Code>{code}</Code></Error>".encode())
            return super().do_GET()

    bucket.RequestHandlerClass = Refusing


@pytest.mark.parametrize(
    "paths", ["/pieces/", "/snapshots/", "/pieces/|/ledger/0{19}1-", "/ledger/0{19}1-"]
)
def test_a_refused_read_blames_no_file(site, bucket, paths):
    place = archived_ledger(site, bucket)
    refuse(bucket, paths, 400, "ExpiredToken")
    drill = kedge("rehearse", *place)
    is_blamed = drill.names("_damaged") or drill.names("history_incomplete")
    expect(drill.names("ExpiredToken") and not is_blamed, "only the cause", drill.text)


def test_a_long_ledger_is_not_replayed_for_want_of_an_answer(site, bucket):
    place = archived_ledger(site, bucket, "400MB", 200_000)
    for paths in "/pieces/", "prefix=p%2Fsnapshots":
        refuse(bucket, paths, 403, "KMS.DisabledException")
        drill = kedge("rehearse", *place)
        expect(not drill.ok and drill.names("KMS.DisabledException"), "a refusal", drill.text)


@pytest.mark.parametrize("follows_marker", [True, False])
def test_a_listing_without_a_token_is_followed_or_refused(site, bucket, follows_marker):
    class FirstVersion(Bucket):
        def list(self, asked):
            after = asked.get("marker", "") if follows_marker else ""
            super().list({"prefix": asked.get("prefix", ""), "start-after": after, "max-keys": 3})

        def reply(self, status, body=b"", **headers):
            if "?" in self.path:
                body = re.sub(b"<NextC.*Token>", b"<IsTruncated>true</IsTruncated>", body)
            super().reply(status, body, **headers)

    place = archived_ledger(site, bucket)
    whole = kedge("rehearse", *place).json["seqno"]
    bucket.RequestHandlerClass = FirstVersion
    drill = kedge("rehearse", *place)
    if follows_marker:
        expect(drill.json.get("seqno") == whole and not drill.json["warnings"], whole, drill.text)
    else:
        expect(not drill.ok and drill.names("cut short"), "a refusal", drill.text)


def test_uploads_ask_for_encryption_of_a_server_with_a_private_authority(site, bucket, monkeypatch):
    class Demanding(Bucket):
        def setup(self):
            self.request = tls.wrap_socket(self.request, server_side=True)
            super().setup()

        def finish(self):
            super().finish()
            self.request.close()

        def do_PUT(self):
            if self.headers["x-amz-server-side-encryption-aws-kms-key-id"] == "ours":
                return super().do_PUT()
            self.rfile.read(int(self.headers["Content-Length"]))
            return self.reply(403, b"<Error><Code>AccessDenied</Code></Error>")

    place = archived_ledger(site, bucket)
    for words in (
        "-keyout ca.key -out ca.pem -subj /CN=authority",
        (
            "-keyout s3.key -out s3.pem -subj /CN=store -CA ca.pem -CAkey ca.key "
            "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        ),
    ):
        command = f"openssl req -x509 -newkey rsa:2048 -nodes {words}".split()
        subprocess.run(command, cwd=site.dir, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(site.dir / "s3.pem", site.dir / "s3.key")
    bucket.RequestHandlerClass = Demanding
    monkeypatch.setenv("AWS_ENDPOINT", f"https://127.0.0.1:{bucket.server_port}")
    for name, value in (
        ("AWS_CA_BUNDLE", site.dir / "ca.pem"),
        ("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"),
    ):
        refused = kedge("archive", "init", *place)
        expect(not refused.ok and refused.names(name), f"the advice to set {name}", refused)
        monkeypatch.setenv(name, str(value))
    monkeypatch.setenv("AWS_SSE_KMS_KEY_ID", "ours")
    expect((marked := kedge("archive", "init", *place)).ok, "a marker", marked)
