"""A change whose reply is lost is sent again. If it was made, nobody hears that it was refused."""

from contextlib import closing, contextmanager, suppress

import pytest
from link import Link
from rig import LONG, expect, free_port, kedge, require

from kedge import Client, OutcomeUnknown, Refused


class Forgetful(Link):
    """Breaks the first connection that brings a reply once the change `is_made`."""

    def __init__(self, port, node_port, is_made, then):
        self.is_made, self.then, self.has_lost = is_made, then, False
        super().__init__(port, node_port)

    def _carry(self, source, sink, wire):
        with suppress(OSError):
            while chunk := source.recv(8192):
                if wire is self.outward:
                    with wire:
                        if not self.has_lost and self.is_made():
                            self.has_lost = True
                            self.then()
                            break
                sink.sendall(chunk)
        self.hang_up(source, sink)


@contextmanager
def losing_the_reply(service, is_made, then=lambda: None):
    def has_it():
        return is_made(service.ask("/v1/directory", caller="operator", seconds=LONG)[1])

    port = free_port()
    with closing(Forgetful(port, service.ports["replica1"], has_it, then)) as link:
        yield f"https://127.0.0.1:{port}"
    require(link.has_lost, "no reply was lost")


def command(service, url, *words):
    return kedge(*words, "--dir", service.office, "--url", url, "--timeout", LONG)


def test_the_repeat_of_a_change_that_needed_no_approval_needs_none(site):
    service = site.service(names=["replica1"], operators=3)
    auditor = service.new_key("auditor")
    service.operate("key", "add", "--auditor", auditor)
    with losing_the_reply(service, lambda now: now["operators_needed"] == 2) as url:
        required = command(service, url, "key", "require", 2)
    expect(required.ok, "success", required)
    with losing_the_reply(service, lambda now: auditor not in now["auditors"]) as url:
        revoked = command(service, url, "key", "revoke", auditor)
    expect(revoked.ok, "success", revoked)


def add_by_command(service, url, key):
    return command(service, url, "key", "add", "--auditor", key).json["error"]["code"]


def add_in_python(service, url, key):
    keys = {"certificate": service.office / "operator.pem", "key": service.office / "operator.key"}
    with (
        Client([url], identity=service.identity, patience=LONG, **keys) as operator,
        pytest.raises((OutcomeUnknown, Refused)) as raised,
    ):
        operator.call("/v1/directory", {"changes": [{"add_auditor": {"key": key}}]})
    return "outcome_unknown" if raised.type is OutcomeUnknown else raised.value.code


@pytest.mark.parametrize("add", [add_by_command, add_in_python])
def test_a_refused_repeat_leaves_the_first_attempt_in_doubt(site, add):
    service = site.service(names=["replica1"], operators=3)
    auditor = service.new_key("auditor")

    def require_approvals():
        service.operate("key", "require", 2)

    with losing_the_reply(service, lambda now: now["auditors"], require_approvals) as url:
        code = add(service, url, auditor)
    expect(code == "outcome_unknown", "outcome_unknown", code)
