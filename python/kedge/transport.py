"""One attempt at one node, over mutual TLS. Nothing here retries.

A failure is `NotSent` only if no byte of the request left this machine.
"""

import http.client
import json
import ssl
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, urlsplit

from kedge.model import Json


class NotSent(Exception):
    """No connection could be made, so the node never saw the request."""


class Broken(Exception):
    """The connection broke or fell silent, and the node may have seen the request."""


@dataclass(frozen=True)
class Response:
    status: int
    body: bytes
    retry_after: str | None = None

    def json(self) -> Json:
        value: Json = json.loads(self.body)
        return value


@dataclass(frozen=True)
class Credentials:
    """The caller's key pair, and the file that holds the service's certificate."""

    identity: Path
    certificate: Path
    key: Path

    def context(self) -> ssl.SSLContext:
        """Reads the files afresh, so that a certificate handed out after a recovery is used."""
        context = ssl.create_default_context(cafile=self.identity)
        context.load_cert_chain(self.certificate, self.key)
        return context


class Connection:
    """A connection to one node that reopens itself when needed. For one thread."""

    def __init__(self, url: str, credentials: Credentials, timeout: float) -> None:
        parts = urlsplit(url)
        if parts.scheme != "https" or not parts.hostname:
            raise ValueError(f"{url!r} is not a node's URL, such as https://replica1:7443")
        self.url = url
        self._address = (parts.hostname, parts.port or 443)
        self._credentials = credentials
        self._timeout = timeout
        self._open: http.client.HTTPSConnection | None = None

    def send(self, path: str, body: Json | None = None, hold: float = 0) -> Response:
        """POSTs `body` to `path`, or GETs `path` if there is no body."""
        data = None if body is None else json.dumps(body, ensure_ascii=False).encode()
        connection = self._connect()
        try:
            connection.sock.settimeout(self._timeout + hold)
            if data is None:
                connection.request("GET", path)
            else:
                connection.request("POST", path, data, {"Content-Type": "application/json"})
            reply = connection.getresponse()
            response = Response(reply.status, reply.read(), reply.getheader("Retry-After"))
        except (OSError, http.client.HTTPException) as error:
            self.close()
            raise Broken(f"{self.url}: {error!r}") from error
        if reply.will_close:
            self.close()
        return response

    def close(self) -> None:
        if self._open is not None:
            self._open.close()
            self._open = None

    def _connect(self) -> http.client.HTTPSConnection:
        if self._open is None:
            connection = http.client.HTTPSConnection(
                *self._address, timeout=self._timeout, context=self._credentials.context()
            )
            try:
                connection.connect()
            except OSError as error:
                connection.close()
                raise NotSent(f"{self.url}: {error}") from error
            self._open = connection
        return self._open


def segment(text: str) -> str:
    """`text` as one segment of a URL's path, whatever characters it holds."""
    return quote(text, safe="").replace(".", "%2E")
