"""The addresses of a host's name.

The first name server is lost with its site, so every look-up takes 5 s. Each new connection then
looks like a dark node, and the client leaves one living replica after another. So a look-up that
is slow is not waited for if there was an earlier one. Its answer serves the next connection.
"""

import ipaddress
import os
import socket
import threading
from contextlib import suppress
from typing import Any

from kedge import threads

PATIENCE = 0.05

_known: dict[tuple[str, int], list[Any]] = {}
_under_way: dict[tuple[str, int], threading.Event] = {}


def addresses(host: str, port: int) -> list[Any]:
    """As `socket.getaddrinfo` gives them."""
    place = host, port
    if place not in _known:
        _look_up(place)
    elif not _is_address(host):
        own = threading.Event()
        if (done := _under_way.setdefault(place, own)) is own:
            try:
                threads.start(lambda: _look_up_again(place))
            except RuntimeError:
                _under_way.pop(place).set()
        done.wait(PATIENCE)
    return list(_known[place])


def _look_up(place: tuple[str, int]) -> None:
    _known[place] = socket.getaddrinfo(*place, type=socket.SOCK_STREAM)


def _look_up_again(place: tuple[str, int]) -> None:
    with suppress(OSError):
        _look_up(place)
    _under_way.pop(place).set()


def _is_address(host: str) -> bool:
    with suppress(ValueError):
        return bool(ipaddress.ip_address(host))
    return False


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_under_way.clear)
