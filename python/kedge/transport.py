"""One connection to one node, over mutual TLS. Nothing here retries.

A failure is `NotSent` only if no byte of the request left this machine.
"""

import http.client
import json
import re
import selectors
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, urlsplit

from kedge.model import Json
from kedge.stored import Checkpoint

SLOW = 0.25
UNTRUSTED_BYTES = 16 << 20
CHECKPOINT = re.compile(r"(\d+):([0-9a-f]{64})")


class NotSent(Exception):
    """No connection could be made, so the node never saw the request."""


class Unverified(NotSent):
    """The node's certificate is not under the service's."""


class Broken(Exception):
    """The connection broke or fell silent, and the node may have seen the request."""


@dataclass(frozen=True)
class Response:
    status: int
    body: bytes
    retry_after: str | None = None
    checkpoint: Checkpoint | None = None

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
        """Trusts whatever the file holds now."""
        context = ssl.create_default_context(cafile=self.identity)
        context.load_cert_chain(self.certificate, self.key)
        return context

    def trusting(self, identity: str | None) -> ssl.SSLContext:
        """Trusts the certificate `identity`, or with None takes any node for what it is."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if identity is None:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        else:
            context.load_verify_locations(cadata=identity)
        context.load_cert_chain(self.certificate, self.key)
        return context


class Link:
    """An open connection, for one thread at a time. `era` is that in which it was checked."""

    def __init__(self, url: str, context: ssl.SSLContext, timeout: float) -> None:
        self.url = url
        self.era = 0
        self._timeout = timeout
        self._longest = UNTRUSTED_BYTES if context.verify_mode == ssl.CERT_NONE else None
        self._http = http.client.HTTPSConnection(*address(url), timeout=timeout, context=context)
        self._http.auto_open = 0  # A new connection would not have been checked.
        try:
            self._http.connect()
        except OSError as error:
            self.close()
            kind = Unverified if isinstance(error, ssl.SSLCertVerificationError) else NotSent
            raise kind(f"{url}: {error}") from error

    @property
    def is_open(self) -> bool:
        return self._http.sock is not None

    def certificate(self) -> bytes:
        """The node's, as DER."""
        return self._http.sock.getpeercert(binary_form=True) or b""

    def send(
        self,
        path: str,
        body: Json | None = None,
        hold: float = 0,
        is_futile: Callable[[], bool] | None = None,
    ) -> Response:
        """POSTs `body` to `path`, or GETs `path` if there is no body.

        While the answer is late, `is_futile` is asked whether to give up.
        """
        data = None if body is None else json.dumps(body, ensure_ascii=False).encode()
        if not self.is_open:
            raise NotSent(f"{self.url} has closed the connection")
        try:
            self._http.sock.settimeout(self._timeout + hold)
            if data is None:
                self._http.request("GET", path)
            else:
                self._http.request("POST", path, data, {"Content-Type": "application/json"})
            if is_futile:
                self._wait(hold, is_futile)
            reply = self._http.getresponse()
            content = reply.read(self._longest)
        except (OSError, http.client.HTTPException) as error:
            self.close()
            raise Broken(f"{self.url}: {error!r}") from error
        except BaseException:
            self.close()
            raise
        if reply.will_close:
            self.close()
        found = CHECKPOINT.fullmatch(reply.getheader("Kedge-Checkpoint", ""))
        checkpoint = (int(found[1]), found[2]) if found else None
        return Response(reply.status, content, reply.getheader("Retry-After"), checkpoint)

    def close(self) -> None:
        self._http.close()

    def _wait(self, hold: float, is_futile: Callable[[], bool]) -> None:
        deadline = time.monotonic() + hold + self._timeout
        with selectors.DefaultSelector() as selector:
            selector.register(self._http.sock, selectors.EVENT_READ)
            pause = hold + SLOW
            while not selector.select(pause):
                if time.monotonic() >= deadline or is_futile():
                    raise TimeoutError("no answer")
                pause = SLOW


class Connection:
    """A bare connection to one node, which reopens itself and follows nothing. For one thread."""

    def __init__(self, url: str, credentials: Credentials, timeout: float) -> None:
        address(url)
        self.url = url
        self._credentials = credentials
        self._timeout = timeout
        self._link: Link | None = None

    def send(self, path: str, body: Json | None = None, hold: float = 0) -> Response:
        if not (self._link and self._link.is_open):
            self._link = Link(self.url, self._credentials.context(), self._timeout)
        return self._link.send(path, body, hold)

    def close(self) -> None:
        if self._link:
            self._link.close()


def address(url: str) -> tuple[str, int]:
    parts = urlsplit(url)
    if parts.scheme != "https" or not parts.hostname:
        raise ValueError(f"{url!r} is not a node's URL, such as https://replica1:7443")
    return parts.hostname, parts.port or 443


def segment(text: str) -> str:
    """`text` as one segment of a URL's path, whatever characters it holds."""
    return quote(text, safe="").replace(".", "%2E")
