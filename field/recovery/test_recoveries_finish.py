"""A recovery that has fenced the service leaves one open."""

import shutil
import signal
import time

from rigs.operators import (
    APPROVALS,
    CLEAN,
    add_clean_machines,
    killed_recovery,
    planned,
    settle,
)
from rigs.outages import (
    begin_recovery,
    expect_payments,
    replicas,
)
from rigs.service import LONG, THREE, require, within


def hand_out_the_certificate_during_a_rerun(site, service, delay):
    service.pay(100)
    settle(service)
    service.signal(signal.SIGSTOP, "replica7")  # The rerun waits for it before it fences.
    service.names.remove("replica7")
    dry_run, plan = planned(service)
    require(dry_run.ok, f"no plan: {dry_run}")
    killed_recovery(service, "publish", "--approved", plan)
    published = service.identity.read_bytes()

    rerun = begin_recovery(site, service, "--approved", plan)
    time.sleep(delay)
    for node in map(service.node, service.names):
        (node / "handed.pem").write_bytes(published)
        (node / "handed.pem").rename(node / "service.pem")
    within(LONG, lambda: rerun.poll() is not None)


def test_a_rerun_does_not_close_its_own_successor(site):
    for milliseconds in (100, 200, 0, 150):  # The successor must open just then.
        service = site.service(f"office{milliseconds}", names=replicas(7), **APPROVALS)
        hand_out_the_certificate_during_a_rerun(site, service, milliseconds / 1000)
        expect_payments(service, *service.replicas)
        service.kill(*replicas(7), *service.keepers)


def test_a_name_that_the_ledger_gives_to_another_machine_closes_nothing(site):
    service = site.service()
    files = (service.office.with_suffix(".toml"), service.office / "operator.toml")
    old_copy = {path: path.read_bytes() for path in files}
    first = site.add_spares(service, CLEAN[:1])
    service.operate("spare", "add", CLEAN[0])
    service.pay(100)
    first.kill()
    shutil.rmtree(first.node(CLEAN[0]))
    for path, text in old_copy.items():
        path.write_bytes(text)

    add_clean_machines(service)
    service.recover("--onto", ",".join(CLEAN))
    expect_payments(service, *THREE, *CLEAN)
