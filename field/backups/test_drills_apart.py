"""A drill serves only those whom the real service would, and changes nothing of it."""

import shutil
import socket
import ssl
from contextlib import suppress

import pytest

from rigs.operators import APPROVALS, CLEAN, add_clean_machines, await_archive, code, settle
from rigs.outages import repeat_until_done
from rigs.service import LONG, THREE, expect, kedge, require, within


def with_spares(site, spares="listed", **settings):
    if spares == "listed":
        service = site.service(names=THREE + CLEAN, **settings)
        service.pay(50)
        settle(service)
        return service
    (site.dir / "store").mkdir()
    service = site.service(archive=site.dir / "store", snapshot_every=20, **settings)
    service.pay(50)
    await_archive(service)
    add_clean_machines(service)
    return service


def begin_drill(service):
    """Gives the flags with which a command calls the drill."""
    repeat_until_done(service.recover, "--drill")
    urls = ",".join(f"https://127.0.0.1:{port}" for port in service.ports_of(*CLEAN))
    return "--identity", service.office / "drill.pem", "--url", urls


def read(service, caller, on_drill, timeout=LONG):
    """`payments`, or the error's code."""
    key = service.office / caller
    files = "--cert", f"{key}.pem", "--key", f"{key}.key", "--state", f"{key}.state"
    done = kedge("transactions", *on_drill, *files, "--timeout", timeout)
    has_payments = any(one.get("kind") == "payment" for one in done.json.get("transactions", []))
    return "payments" if has_payments else code(done)


def add_auditor(service, name, *flags):
    service.new_key(name)
    key = service.office / f"{name}.pem"
    return kedge("key", "add", "--auditor", key, "--dir", service.office, *flags)


@pytest.mark.parametrize("spares", ["listed", "prepared"])
def test_a_drill_serves_only_keys_that_the_service_lists(site, spares):
    service = with_spares(site, spares)
    require(add_auditor(service, "reader").ok, "no auditor")
    service.pay(50)
    settle(service) if spares == "listed" else await_archive(service)
    on_drill = begin_drill(service)
    assert read(service, "reader", on_drill) == "payments"

    service.operate("key", "revoke", service.office / "reader.pem")
    assert read(service, "reader", on_drill) == "unknown_key"
    require(add_auditor(service, "outsider", *on_drill).ok, "the drill takes no change")
    assert read(service, "outsider", on_drill) == "unknown_key"
    assert read(service, "banks/bank", on_drill) == "payments"

    service.kill(*THREE)
    assert read(service, "banks/bank", on_drill, timeout=2) == "unavailable"


def test_a_drill_needs_approvals_to_admit_a_reader(site):
    service = with_spares(site, **APPROVALS)
    refused = add_auditor(service, "outsider", *begin_drill(service), "--timeout", LONG)
    assert "2 operators must approve" in refused.text and not refused.ok


def test_a_revoked_operator_has_no_say_in_a_drill(site):
    service = with_spares(site)
    service.new_key("next")
    service.operate("key", "add", "--operator", service.office / "next.pem")
    service.pay(1)
    settle(service)
    begin_drill(service)
    as_next = "--cert", service.office / "next.pem", "--key", service.office / "next.key"
    service.operate("key", "revoke", service.office / "operator.pem", *as_next)
    assert within(LONG, lambda: "does not know key" in service.recover("--drill", "--dry-run").text)


def test_only_a_change_of_the_real_service_is_noted_in_the_operators_files(site):
    service = with_spares(site)
    on_drill = begin_drill(service)
    files = (service.office.with_suffix(".toml"), service.office / "operator.toml")
    before = [path.read_text() for path in files]
    service.operate("policy", "--site", f"{CLEAN[0]}=west", *on_drill, "--timeout", LONG)
    service.operate("replica", "remove", CLEAN[2], "--force", *on_drill, "--timeout", LONG)
    assert [path.read_text() for path in files] == before

    # The real service, under a later certificate than the folder has.
    stale, later = service.identity.read_text(), site.dir / "later.pem"
    repeat_until_done(service.recover)
    shutil.copy(service.identity, later)
    service.identity.write_text(stale)
    service.operate("policy", "--site", "replica1=east", "--identity", later, "--timeout", LONG)
    assert all('"east"' in path.read_text() for path in files)


def test_a_stranger_is_not_told_whether_a_key_is_listed(site):
    """A drill on spares that are only prepared asks this, with an operator's pass."""
    service = site.service()
    auditor = bytes.fromhex(service.new_key("auditor"))
    service.operate("key", "add", "--auditor", service.office / "auditor.pem")
    service.new_key("stranger")
    context = ssl.create_default_context(cafile=service.identity)
    context.load_cert_chain(service.office / "stranger.pem", service.office / "stranger.key")
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["kedge-peer/3"])
    version, number, lists, as_auditor = 1, 0, 2, 4
    question = bytes([version, number, lists, *auditor, as_auditor])

    def answer():
        address = "127.0.0.1", service.ports["replica1"]
        with suppress(OSError), context.wrap_socket(socket.create_connection(address, 5)) as node:
            node.sendall(b"\xff" + len(question).to_bytes(4) + question)
            return node.recv(1000)

    told = within(LONG, answer)
    require(told, "no answer")
    expect(not told.endswith(b"true"), "a refusal", told)
