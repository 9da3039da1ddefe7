"""One connection to one node, over mutual TLS. Nothing here retries.

A failure is `NotSent` only if no byte of the request left this machine.
"""

import errno
import http.client
import json
import os
import re
import selectors
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import lru_cache
from itertools import chain
from pathlib import Path
from typing import Any, Self
from urllib.parse import parse_qsl, quote, urlsplit

from kedge import names, pacing, threads
from kedge.model import Checkpoint, Json, Scope

SLOW = 0.2
ADDRESS_GAP = 0.1
WATCH_GAP = 0.02
PIECE = 32 << 10
"""A longer request is sent in parts, each of which shows that the node has taken the last."""
BUFFERED_PIECES, LONGEST_DRAIN = 16, 10.0
"""The buffers on the way may take so many times as long to drain as one part has waited."""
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
    signed: str | None = None
    """A mirror's: the checkpoint under the service's signature, in base64."""
    versions: tuple[int, int] = -1, -1
    """Those of the newest policy and list of keepers that the node has."""

    @property
    def code(self) -> str | None:
        """That of a Kedge error. None for a 200, and for what no Kedge node says."""
        with suppress(ValueError, LookupError, TypeError, RecursionError):
            return None if self.status == 200 else str(self.json()["error"]["code"])
        return None

    @property
    def is_definite(self) -> bool:
        """Whether another node would say the same."""
        return self.status < 500 and self.status != 408 and self.code != "read_only"

    @property
    def leaves_doubt(self) -> bool:
        """Whether a write that got this refusal may have been applied."""
        return self.status >= 500 and self.status != 503

    def json(self) -> Json:
        value: Json = json.loads(self.body)
        return value


@dataclass(frozen=True)
class Signer:
    """For which copy of the ledger a key signs, and as which bank, as a replica says."""

    scope: Scope
    bank: str | None

    @classmethod
    def read(cls, header: str) -> Self | None:
        said = dict(parse_qsl(header))
        with suppress(ValueError, KeyError):
            imported = bytes.fromhex(said["import"]) if "import" in said else None
            scope = bytes.fromhex(said["ledger"]), imported, said["drill"] == "true"
            return cls(scope, said.get("bank"))
        return None


class Answered(Exception):
    """The node refused."""

    def __init__(self, response: Response) -> None:
        super().__init__(f"HTTP status {response.status}: {response.code}")
        self.response = response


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
        return self._trusting(
            identity, self.certificate.stat().st_mtime_ns, self.key.stat().st_mtime_ns
        )

    @lru_cache(maxsize=64)  # noqa: B019
    def _trusting(self, identity: str | None, *_changed_at: int) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if identity is None:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        else:
            context.load_verify_locations(cadata=identity)
        context.load_cert_chain(self.certificate, self.key)
        return context


class Link:
    """An open connection, for one thread at a time. `era` is that in which it was checked.

    `beat` is called at each sign of life.
    """

    def __init__(
        self,
        url: str,
        context: ssl.SSLContext,
        timeout: float,
        beat: Callable[[], None] = lambda: None,
    ) -> None:
        self.url, self.opened_at, self._beat = url, time.monotonic(), beat
        self.era, self.admitted_at = 0, 0.0
        self.is_replica = self.offers_checkpoints = False
        # A checkpoint's seqno that the node could not prove, so that it may have been rolled back.
        self.unread: int | None = None
        self.signer: Signer | None = None
        self.excused_until = 0.0
        """Until then the request may be on its way, and hold up every sign of life."""
        self._timeout = timeout
        self._longest = UNTRUSTED_BYTES if context.verify_mode == ssl.CERT_NONE else None
        self._http = http.client.HTTPSConnection(*address(url), timeout=timeout, context=context)
        self._http.auto_open = 0  # A new connection would not have been checked.
        try:
            with _connect(*address(url), timeout) as plain:
                beat()
                threads.uses(plain)
                self._http.sock = context.wrap_socket(
                    plain, server_hostname=self._http.host, do_handshake_on_connect=False
                )
            threads.uses(self._http.sock)
            self._http.sock.do_handshake()
        except OSError as error:
            self.close()
            kind = Unverified if isinstance(error, ssl.SSLCertVerificationError) else NotSent
            raise kind(f"{url}: {error}") from error
        beat()
        self.handshake_time = time.monotonic() - self.opened_at
        self.certificate: bytes = self._http.sock.getpeercert(binary_form=True) or b""
        subject: Any = (self._http.sock.getpeercert() or {}).get("subject", ())
        self.name: str | None = dict(chain(*subject)).get("commonName")
        """That of the certificate's subject, if it has verified."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def is_open(self) -> bool:
        return self._http.sock is not None

    def send(
        self,
        path: str,
        data: bytes | None = None,
        hold: float = 0,
        is_futile: Callable[[], bool] | None = None,
        claim: Checkpoint | None = None,
        more: dict[str, str] | None = None,
    ) -> Response:
        """POSTs `data` to `path`, or GETs `path` if there is none, with `more` headers.

        While the answer is late, `is_futile` is asked whether to give up.
        """
        headers = {} if data is None else {"Content-Type": "application/json"}
        body: bytes | Iterator[bytes] | None = data
        if data and len(data) > PIECE:
            body, headers["Content-Length"] = self._pieces(data, is_futile), str(len(data))
        if claim:
            headers["Kedge-Checkpoint"] = f"{claim[0]}:{claim[1]}"
        if not self.signer:
            headers["Kedge-Signer"] = "?"
        if path.endswith("/receipt"):
            headers["Kedge-Authorship"] = "true"
        headers |= more or {}
        if not self.is_open:
            raise NotSent(f"{self.url} has closed the connection")
        try:
            threads.uses(self._http.sock)
            self._http.sock.settimeout(self._timeout + hold)
            self._http.request("GET" if data is None else "POST", path, body, headers)
            if is_futile or time.monotonic() < self.excused_until:
                self._wait(selectors.EVENT_READ, hold, is_futile)
            reply = self._http.getresponse()
            content = reply.read(self._longest)
        except (OSError, http.client.HTTPException) as error:
            self.close()
            raise Broken(f"{self.url}: {error!r}") from error
        except BaseException:
            self.close()
            raise
        self._beat()
        if reply.will_close:
            self.close()
        if signer := reply.getheader("Kedge-Signer"):
            self.signer = Signer.read(signer)
        found = CHECKPOINT.fullmatch(reply.getheader("Kedge-Checkpoint", ""))
        checkpoint = (int(found[1]), found[2]) if found else None
        self.offers_checkpoints |= bool(checkpoint)
        named = (reply.getheader(name, "") for name in ("Kedge-Policy", "Kedge-Keepers"))
        policy, keepers = (int(version) if version.isdecimal() else -1 for version in named)
        retry, signed = reply.getheader("Retry-After"), reply.getheader("Kedge-Signed-Checkpoint")
        return Response(reply.status, content, retry, checkpoint, signed, (policy, keepers))

    def close(self) -> None:
        self._http.close()

    def _pieces(self, data: bytes, is_futile: Callable[[], bool] | None) -> Iterator[bytes]:
        for start in range(0, len(data), PIECE):
            began = time.monotonic()
            self._wait(selectors.EVENT_WRITE, 0, is_futile)
            yield data[start : start + PIECE]
            now = time.monotonic()
            drain = min(BUFFERED_PIECES * (now - began), LONGEST_DRAIN)
            self.excused_until = max(self.excused_until, now + drain)

    def _wait(self, event: int, hold: float, is_futile: Callable[[], bool] | None) -> None:
        deadline = max(time.monotonic(), self.excused_until) + hold + self._timeout
        with selectors.DefaultSelector() as selector:
            selector.register(self._http.sock, event)
            pause = hold + SLOW
            while not selector.select(pause):
                if time.monotonic() >= deadline or (is_futile and is_futile()):
                    raise TimeoutError("no answer")
                pause = pacing.process.poll_gap(WATCH_GAP)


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
        return self._link.send(path, encode(body), hold)

    def close(self) -> None:
        if self._link:
            self._link.close()


def _connect(host: str, port: int, timeout: float) -> socket.socket:
    """Races a name's addresses, since `create_connection` gives a dark one the whole timeout."""
    untried = names.addresses(host, port)
    deadline, failure = time.monotonic() + timeout, errno.ETIMEDOUT
    with selectors.DefaultSelector() as pending, ExitStack() as sockets:
        while (untried or pending.get_map()) and (left := deadline - time.monotonic()) > 0:
            if untried:
                family, kind, protocol, _, place = untried.pop(0)
                try:
                    attempt = sockets.enter_context(socket.socket(family, kind, protocol))
                    attempt.setblocking(False)
                    with suppress(BlockingIOError):
                        attempt.connect(place)
                except OSError as error:
                    failure = error.errno or failure
                    continue
                pending.register(attempt, selectors.EVENT_WRITE, attempt)
            for key, _ in pending.select(min(left, ADDRESS_GAP) if untried else left):
                ended: socket.socket = pending.unregister(key.fileobj).data
                if not (failure := ended.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                    ended.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    # Otherwise the kernel takes megabytes at once, and hides whether they move.
                    with suppress(AttributeError, OSError):
                        ended.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, PIECE)
                    ended.settimeout(timeout)
                    return ended.dup()
    raise OSError(failure, os.strerror(failure))


def encode(body: Json | None) -> bytes | None:
    return None if body is None else json.dumps(body, ensure_ascii=False).encode()


def address(url: str) -> tuple[str, int]:
    parts = urlsplit(url)
    if parts.scheme != "https" or not parts.hostname:
        raise ValueError(f"{url!r} is not a node's URL, such as https://replica1:7443")
    return parts.hostname, parts.port or 443


def segment(text: str) -> str:
    """`text` as one segment of a URL's path, whatever characters it holds."""
    return quote(text, safe="").replace(".", "%2E")
