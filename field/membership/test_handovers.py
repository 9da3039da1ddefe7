"""Replicas that leave while only they have some of the history."""

import subprocess

import pytest

from rigs.descriptions import apply, description, listed, strike, voters
from rigs.gaps import hide_first_segment, slow_history
from rigs.keys import change
from rigs.operators import directory, settle
from rigs.service import (
    HUNG,
    LONG,
    THREE,
    empty,
    expect,
    free_port,
    program,
    require,
    within,
)


def begin(site, service, *words):
    words = (*words, "--timeout", str(LONG), "--dir", service.office)
    command = subprocess.Popen([program(), *words], stdout=subprocess.DEVNULL)
    site.callback(lambda: (command.kill(), command.wait()))
    return command


def with_history_on_one_replica(site, **settings):
    """replica1 alone has the first segment, and cannot hand it to the two that join."""
    service = site.service(names=THREE[:1], **settings)
    service.pay(2500)
    put_back = hide_first_segment(service, "replica1")
    for name in THREE[1:]:
        add_replica(service, name)
    return service, put_back


def add_replica(service, name):
    service.prepare(name)
    service.start(name)
    service.operate("replica", "add", name, "--timeout", LONG)


def ask_for_replacement(service, old):
    """In one request, by a newcomer that never starts."""
    newcomer = {"name": "new", "url": f"https://127.0.0.1:{free_port()}", "key": "ab" * 32}
    changes = [{"add_replica": newcomer}, {"site": {"name": "new", "site": "elsewhere"}}]
    request = {"changes": [*changes, {"remove_replica": {"name": old}}]}
    replaced = service.ask("/v1/directory", request, "operator", LONG, {"Kedge-Force": "true"})
    require(replaced[0] == 200, replaced)
    service.pay(1)


def expect_erasure(service, name):
    has_ended = within(LONG, lambda: not service.is_running(name))
    kept = [key.name for key in service.node(name).glob("*.key") if b"PRIVATE" in key.read_bytes()]
    kept += [key.name for key in service.node(name).glob("service-*.key")]
    expect(has_ended and not kept, "it to end with no key", (kept, service.status(name)))


def test_a_forced_removal_takes_the_vote_at_once_and_the_history_still_follows(site):
    service = site.service(names=THREE[:1], proxied=True)
    slow_history(service)
    add_replica(service, "replica2")
    removal = begin(site, service, "replica", "remove", "replica1", "--force")
    within(LONG, lambda: removal.poll() is not None)
    expect(removal.poll() == 0, "the removal", service.status("replica2").get("voters"))
    service.pay(1)
    assert service.is_running("replica1")
    service.slow_down()
    assert within(LONG, lambda: not service.is_running("replica1"))
    assert service.payments_from(1) == (service.paid, 200)


def test_a_recovery_does_not_make_a_replacement_succeed_without_the_history(site):
    service = site.service(names=THREE[:1], proxied=True)
    slow_history(service)
    add_replica(service, "replica2")
    replacement = begin(site, service, "replica", "replace", "replica1", "replica2")

    def is_unlisted():
        return len(service.ask("/v1/directory", caller="operator")[1].get("replicas", [])) == 1

    require(within(LONG, is_unlisted), "the replacement did not begin")
    require((recovery := service.recover()).ok, recovery)
    if not within(3, lambda: replacement.poll() is not None):
        service.slow_down()
    has_succeeded = replacement.wait(LONG) == 0
    service.kill("replica1")
    readable = has_succeeded and service.payments_from(1)[0]
    expect(not has_succeeded or readable == service.paid, "all history, or no success", readable)


def test_apply_waits_for_the_history_of_a_replica_that_the_others_do_not_watch(site):
    service, put_back = with_history_on_one_replica(site, operators=2)
    strike(service, "replica1")
    first = begin(site, service, "apply")
    require(within(LONG, lambda: "replica1" not in listed(service, "replica")), "no removal")
    first.kill()
    require((recovery := service.recover()).ok, recovery)
    service.stop("replica1")
    put_back()
    expect((applied := apply(service)).names("history_incomplete"), "a refusal", applied)


def test_apply_waits_for_a_replica_that_was_filed_as_removed_before_a_recovery(site):
    service, put_back = with_history_on_one_replica(site)
    service.stop("replica1")
    put_back()
    removal = begin(site, service, "replica", "remove", "replica1")
    require(within(LONG, lambda: "replica1" not in description(service).read_text()), "not filed")
    removal.kill()
    require((recovery := service.recover()).ok, recovery)
    service.operate("follow", "--once", "--accept", recovery.json["fingerprint"])
    expect((applied := apply(service)).names("history_incomplete"), "a refusal", applied)
    service.operate("replica", "remove", "replica1", "--force", "--timeout", LONG)
    expect((applied := apply(service)).ok, "success once its disk is given up", applied)


def test_a_hand_over_is_not_asked_for_again_after_a_recovery(site):
    service = site.service()
    service.pay(2500)
    service.operate("replica", "remove", "replica3", "--timeout", LONG)
    service.names.remove("replica3")

    def is_recorded():
        page = service.ask(f"/v1/transactions?from={service.seqno}", caller="operator")[1]
        return "handed_over" in str(page)

    expect(within(LONG, is_recorded), "the hand-over in the ledger", "none")
    require((recovery := service.recover()).ok, recovery)
    require(service.opens(), "closed")
    leaving = [service.status(name).get("leaving") for name in service.names]
    expect(not any(leaving), "nobody leaving", leaving)


@pytest.mark.parametrize("state", ["running", "down", "emptied"])
def test_a_removed_replica_that_still_voted_at_a_recovery_erases_its_keys(site, state):
    service = site.service()
    ask_for_replacement(service, "replica3")
    settle(service)
    require("replica3" in voters(service), "it has left")
    if state != "running":
        service.stop("replica3")
    if state == "emptied":
        empty(service.data("replica3"))
    require((recovery := service.recover("--onto", "replica1,replica2")).ok, recovery)
    if state != "running":
        service.start("replica3")
    expect_erasure(service, "replica3")


@pytest.mark.parametrize("verb", ["add", "remove"])
def test_a_command_ends_when_its_change_is_undone(site, verb):
    service = site.service(operators=2, operators_needed=1)
    service.prepare("replica4")
    name = "replica4" if verb == "add" else "replica3"
    member = [node for node in directory(service)["replicas"] if node["name"] == name]
    if verb == "remove":
        ask_for_replacement(service, name)
    words = "replica", verb, name, "--dir", service.office, "--timeout", str(HUNG)
    command = site.enter_context(subprocess.Popen([program(), *words], stderr=subprocess.PIPE))
    site.callback(command.kill)
    require(b"Waiting" in command.stderr.readline(), "it does not wait")
    change(service, {"add_replica": member[0]} if member else {"remove_replica": {"name": name}})
    expect(within(LONG, lambda: command.poll() is not None), "an end", "none")
    assert b"overtaken" in command.stderr.read()
