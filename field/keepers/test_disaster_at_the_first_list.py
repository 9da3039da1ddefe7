"""A recovery gives advice that can be taken, even as a service is being given its keepers."""

import time
from subprocess import DEVNULL, Popen

from rigs.outages import WATCH, leader_first
from rigs.service import KEEPERS, LONG, SAMPLE, expect, open_segment, program, release, within
from rigs.upgrading import restart_in_this_release, service_without_keepers


def test_a_recovery_does_not_ask_for_more_keepers_while_all_run(site):
    def is_listed():
        url = f"127.0.0.1:{service.ports['keeper5']}".encode()
        return open_segment(service.data(leader)).read_bytes().count(url) >= 2

    service = service_without_keepers(site, names=SAMPLE, sites_needed=3)
    with release("0.5.0"):
        service.prepare(*KEEPERS)
        service.start(*KEEPERS)
        words = [program(), "keeper", "add", *KEEPERS, "--dir", service.office]
    leader, *_ = leader_first(service)
    lost = {"north", "west" if SAMPLE[leader] == "west" else "east"}
    site.callback(site.enter_context(Popen(words, stdin=DEVNULL)).kill)
    deadline = time.monotonic() + WATCH
    while not is_listed() and time.monotonic() < deadline:  # `within` would miss the moment.
        time.sleep(0.001)
    service.kill(*(name for name in SAMPLE if SAMPLE[name] in lost))
    restart_in_this_release(service)
    # A keeper listens before it has read its disk, and has no ledger to show until then.
    within(LONG, lambda: not service.recover("--dry-run").names("Bring more of them back"))

    recovery = service.recover_as_advised()
    expect(not recovery.names("Bring more of them back"), "advice that can be taken", recovery)
    if recovery.names("--without-keepers"):
        service.lose_keepers()
        recovery = service.recover_as_advised()
    expect(recovery.ok, "that advice to work", recovery)
