"""A stand-in for an S3 bucket."""

import random
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote

import pytest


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
