"""An import opens with keepers, and ends only once they hold the history."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from rigs.disasters import lose_everything
from rigs.imports import import_from, importer
from rigs.operators import APPROVALS, code, planned
from rigs.service import LONG, THREE, empty, expect, kedge, require, within


def history_in(site, size):
    words = "--size", size, "--ids", "random", "--snapshot-every", 2000, "--accounts", 2000
    require((made := kedge("synth", "--dir", site.dir / "history", *words)).ok, made)
    return site.dir / "history", made.json["seqno"]


def test_slow_keepers_hold_the_history_when_the_import_ends(site):
    history, last = history_in(site, "40MB")
    service, is_over = importer(site, history / "data"), Event()
    unused = service.identity.read_text()

    def slow_the_keepers():
        while not is_over.wait(0.02):
            service.signal(signal.SIGSTOP, *service.keepers, waits=False)
            time.sleep(0.08)
            service.signal(signal.SIGCONT, *service.keepers)

    with ThreadPoolExecutor(2) as pool:
        importing = pool.submit(import_from, service, history / "service.pem")
        try:
            # As the manual of 0.5.0 has it, the keepers start late, with the new certificate.
            is_published = within(LONG, lambda: service.identity.read_text() != unused)
            require(is_published, "no new certificate")
            for name in service.keepers:
                shutil.copy(service.identity, service.node(name) / "service.pem")
            service.start(*service.keepers)
            pool.submit(slow_the_keepers)
            require(importing.result().ok, importing.result())
            service.kill(*service.replicas)
            shutil.rmtree(history)
        finally:
            is_over.set()

    lose_everything(service)
    require((recovery := service.recover()).ok, recovery)

    def lacking():
        seqnos = range(1000, last, 2000)
        ask = service.ask
        return [n for n in seqnos if ask(f"/v1/transactions/{n}", None, "operator", 0)[0] != 200]

    expect(within(LONG, lambda: not lacking()), "all of the history", lacking())


def test_a_local_cluster_opens_from_a_history_with_its_keepers(site):
    history, last = history_in(site, "2MB")
    folder = site.dir / "cluster"
    site.callback(kedge, "cluster", "down", "--dir", folder)
    origin = "--from", history / "data", "--identity", history / "service.pem"
    opened = kedge("cluster", "up", "--dir", folder, "--replicas", 3, "--keepers", 3, *origin)
    expect(opened.ok, "an open service", opened)
    shutil.rmtree(history)
    recovery = kedge("cluster", "recover", "--dir", folder)
    expect(recovery.json.get("completeness") == "keepers", "the keepers' word", recovery)
    assert recovery.json["seqno"] > last


def test_an_import_onto_emptied_replicas_needs_its_operators_approvals(site):
    history, _ = history_in(site, "1MB")
    service = importer(site, history / "data", **APPROVALS)
    service.start(*service.keepers)
    unused = service.identity.read_text()
    refused = import_from(service, history / "service.pem")
    is_unchanged = service.identity.read_text() == unused
    expect(code(refused) == "not_approved" and is_unchanged, "a call for approvals", refused)
    flags = "--import", service.office.with_suffix(".toml"), "--identity", history / "service.pem"
    dry_run, plan = planned(service, *flags)
    assert dry_run.json["operators_needed"] == 2, dry_run
    expect((imported := service.recover(*flags, "--approved", plan)).ok, "an import", imported)


def test_an_import_onto_keepers_that_have_a_ledger_changes_nothing(site):
    history, _ = history_in(site, "1MB")
    service = site.service()
    service.pay(1)
    service.kill(*THREE)
    for name in THREE:
        empty(service.data(name))
    service.start(*THREE, flags=["--hold", "--from", history / "data"])
    before = service.identity.read_text()
    refused = import_from(service, history / "service.pem")
    is_unchanged = service.identity.read_text() == before
    expect(code(refused) == "too_few_keepers" and is_unchanged, "an early refusal", refused)
