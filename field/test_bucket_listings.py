"""A recovery reads all of a bucket, or says that it could not."""

import random
import shutil
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote

import pytest
from operators import await_archive, await_evidence
from outages import begin_recovery
from rig import LONG, empty, expect, require, within

RUNS = 200


class Bucket(BaseHTTPRequestHandler):
    """Ranged reads, puts and ListObjectsV2 of the server's `objects`, with its `quirk`."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def reply(self, status, body=b"", **headers):
        self.send_response(status)
        headers |= {"ETag": '"0"', "Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.objects[unquote(self.path[3:])] = body
        self.reply(200)

    def do_GET(self):
        path, _, query = self.path.partition("?")
        if query:
            return self.list(dict(parse_qsl(query)))
        body = self.server.objects.get(unquote(path[3:]))
        if body is None:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        if "Range" not in self.headers:
            return self.reply(200, body)
        first, last = self.headers["Range"].removeprefix("bytes=").split("-")
        start = int(first) if first else max(0, len(body) - int(last))
        end = min(len(body), int(last) + 1) if first and last else len(body)
        if start >= end:
            return self.reply(416, b"<Error><Code>InvalidRange</Code></Error>")
        where = {"Content-Range": f"bytes {start}-{end - 1}/{len(body)}"}
        return self.reply(206, body[start:end], **where)

    do_HEAD = do_GET

    def list(self, asked):
        objects, quirk = dict(self.server.objects), self.server.quirk
        if quirk == "no route":
            return self.reply(404, b"not found")
        if quirk == "a web page":
            return self.reply(200, b"<html><body>Welcome</body></html>")
        prefix, after = asked.get("prefix", ""), asked.get("start-after", "")
        after = "" if quirk == "no start-after" else after
        rests = (key[len(prefix) :].partition("/") for key in objects if key.startswith(prefix))
        found = {(prefix + name + slash, bool(slash)) for name, slash, _ in rests}
        found = sorted(one for one in found if one[0] > after)
        if quirk == "no order":
            random.Random(0).shuffle(found)
        start = int(asked.get("continuation-token", 0))
        end = start + int(asked.get("max-keys", 1000))
        xml = "".join(
            f"<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>"
            if is_folder
            else f"<Contents><Key>{key}</Key><Size>{len(objects[key])}</Size>"
            "<LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents>"
            for key, is_folder in sorted(found[start:end], key=lambda one: one[1])
        )
        xml += f"<NextContinuationToken>{end}</NextContinuationToken>" * (end < len(found))
        return self.reply(200, f"<ListBucketResult>{xml}</ListBucketResult>".encode())


@pytest.fixture
def bucket(monkeypatch):
    with ThreadingHTTPServer(("127.0.0.1", 0), Bucket) as server:
        server.objects, server.quirk, server.handle_error = {}, None, lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT", f"http://127.0.0.1:{server.server_port}")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            monkeypatch.setenv(name, "test")
        yield server
        server.shutdown()


def frames(data):
    while data:
        length = 16 + int.from_bytes(data[4:8], "big")
        yield data[:length]
        data = data[length:]


def divide_into_runs(objects):
    """Gives the open segment the runs that a quiet half hour would."""
    names = sorted(name for name in objects if name.startswith("p/unsealed/"))
    stem, entries = names[0].rsplit("-", 2)[0], {}
    for name in (name for name in names if name.startswith(stem)):
        head, *rest = frames(objects.pop(name))
        entries |= {int.from_bytes(entry[24:32], "big"): entry for entry in rest}
    ends = [min(entries), *range(max(entries) + 2 - RUNS, max(entries) + 2)]
    for number in range(1, RUNS + 1):
        first, end = ends[number - (number & -number)], ends[number]
        name = f"{stem}-{end ^ (2**64 - 1):016x}-{first:016x}.entries"
        objects[name] = head + b"".join(entries[index] for index in range(first, end))


def archive_all(service):
    require(within(LONG, lambda: service.opens(0) and service.is_archived()), "not archived")
    service.kill()
    empty(service.data("replica1"))


def test_stray_keys_and_odd_listings_hide_no_run(site, bucket):
    service = site.service(names=["replica1"], archive="s3://b/p")
    service.pay(1000)
    await_evidence(service, "replica1")
    for _ in range(RUNS + 10):
        service.pay(1)
    archive_all(service)
    divide_into_runs(bucket.objects)
    archived, reached = bucket.objects, {}
    for oddity in ("p/unsealed/", "p/unsealed//stray", "no order", "no start-after"):
        bucket.objects, bucket.quirk = archived | {oddity: b""}, oddity
        service.start()
        within(LONG, lambda: service.status("replica1"))
        planned = service.recover("--dry-run", "--accept-loss", "--plan", site.dir / "plan.json")
        reached[oddity] = planned.json.get("seqno")
        (site.dir / "plan.json").unlink(missing_ok=True)
        service.kill()
    expect(set(reached.values()) == {service.seqno}, service.seqno, reached)


@pytest.mark.parametrize("quirk", ["no route", "a web page"])
def test_a_bucket_that_cannot_be_listed_is_not_empty(site, bucket, quirk):
    service = site.service(names=["replica1"], archive="s3://b/p")
    service.pay(500)
    backup = service.back_up(site.dir / "backup")
    service.pay(1500)
    archive_all(service)
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    bucket.quirk = quirk
    service.start()
    within(LONG, lambda: service.status("replica1"))
    recovery = service.recover_as_advised()
    expect(not recovery.ok and recovery.names("archive_unread"), "archive_unread", recovery)


@pytest.mark.parametrize("setting", ["is kept", "is taken out"])
def test_a_silent_bucket_holds_up_no_recovery_without_the_archive(site, bucket, setting):
    answers = threading.Event()
    answers.set()
    site.callback(answers.set)

    class Silent(Bucket):
        def reply(self, *words, **headers):
            answers.wait()
            super().reply(*words, **headers)

    bucket.RequestHandlerClass = Silent
    service = site.service(archive="s3://b/p")
    service.pay(2500)
    await_archive(service)
    backup = service.back_up(site.dir / "backup")
    # The last cut's evidence may have followed the last payment.
    last = service.offline("rehearse", backup).json["seqno"]
    require(last >= service.seqno, "the backup lacks payments")
    service.stop()
    answers.clear()
    for name in service.names if setting == "is taken out" else ():
        file = service.node(name) / "node.toml"
        file.write_text(file.read_text().replace('archive = "s3://b/p"', ""))
    service.restore(backup)
    flags = "--without-archive", "--accept-loss-after", str(last)
    command = begin_recovery(site, service, *flags)
    within(LONG, lambda: command.poll() is not None)
    expect(command.poll() == 0, "a recovery", command.poll())
