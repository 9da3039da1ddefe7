"""A replica that leaves erases its keys, so nothing may still depend on it."""

import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from itertools import count

import pytest

from rigs.disks import hang_disks, mend_disks, slow_disks, use_faulty_disks
from rigs.gaps import await_history, slow_history
from rigs.keys import ask_to_change
from rigs.operators import APPROVALS, request_of
from rigs.outages import WATCH, leader_first, lose, replicas, takes_payments
from rigs.service import (
    LONG,
    THREE,
    empty,
    expect,
    free_port,
    kedge,
    program,
    release,
    require,
    sealed_ends,
    within,
)


def service_keys(service, name):
    return list(service.node(name).glob("service-*.key"))


def first_segment(service, name):
    return min(service.data(name).glob("ledger/*-*-*.segment"))


def test_the_only_replica_leaves_once_its_replacement_has_the_history(site):
    service = site.service(names=THREE[:1], proxied=True)
    slow_history(service)
    service.prepare("replica2")
    service.start("replica2")
    words = ("replica", "replace", "replica1", "replica2", "--dir", service.office)
    words += ("--timeout", str(LONG))
    replacing = subprocess.Popen([program(), *words], stdout=subprocess.DEVNULL)
    site.callback(lambda: (replacing.kill(), replacing.wait()))

    require(within(LONG, lambda: "replica2" in service.status("replica2").get("voters", [])), "add")
    has_left = within(3, lambda: not service.is_running("replica1"))
    expect(not has_left, "replica1 to stay", "its exit")
    service.slow_down()
    assert replacing.wait(LONG) == 0
    assert within(LONG, lambda: not service.is_running("replica1"))
    assert sealed_ends(service.data("replica1")) <= sealed_ends(service.data("replica2"))
    assert service.payments_from(1) == (service.paid, 200)


def test_a_spare_replaces_the_only_replica(site):
    service = site.service(names=THREE[:1])
    service.prepare("replica2")
    service.start("replica2")
    service.operate("spare", "add", "replica2")
    words = ("replica", "replace", "replica1", "replica2", "--timeout", LONG)
    expect((done := kedge(*words, "--dir", service.office)).ok, "success", done)


@pytest.mark.parametrize("role", ["spare", "replica"])
def test_a_mistyped_key_takes_no_voters_seat(site, role):
    service = site.service()
    key = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["replicas"][0]["key"]
    key = key[:-1] + ("1" if key[-1] == "0" else "0")
    node = {"name": "new", "url": f"https://127.0.0.1:{free_port()}", "key": key}
    answer = service.ask("/v1/directory", {"changes": [{f"add_{role}": node}]}, "operator", LONG)
    expect(answer[0] == 400 and "replica1" in answer[1]["error"]["message"], "a refusal", answer)
    lose(service, "replica2")


def test_a_mistyped_key_takes_no_seat_while_a_replacement_is_awaited(site):
    service = site.service()
    key = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["replicas"][2]["key"]
    url = f"https://127.0.0.1:{free_port()}"

    def change(*changes):
        return service.ask("/v1/directory", {"changes": changes}, "operator", LONG)

    newcomer = {"name": "new", "url": url, "key": "ab" * 32}
    replaced = change({"add_replica": newcomer}, {"remove_replica": {"name": "replica3"}})
    require(replaced[0] == 200, replaced)
    key = key[:-1] + ("1" if key[-1] == "0" else "0")
    answer = change({"add_spare": {"name": "typo", "url": url, "key": key}})
    expect(answer[0] == 400, "a refusal", answer)


def test_the_last_replica_cannot_be_removed(site):
    service = site.service()
    changes = [{"remove_replica": {"name": name}} for name in THREE]
    status, reply = service.ask("/v1/directory", {"changes": changes}, "operator", LONG)
    expect(status == 400, "a refusal", status)
    assert reply["error"]["code"] == "change_refused"
    service.pay(1)


@pytest.mark.parametrize("words", [("remove", "replica4"), ("replace", "replica4", "replica3")])
def test_a_removal_that_leaves_too_few_disks_needs_force(site, words):
    service = site.service(names=[f"replica{n}" for n in range(1, 6)])
    service.kill("replica5")
    service.pay(1)
    removal = kedge("replica", *words, "--dir", service.office)
    expect(not removal.ok, "a refusal", removal)
    assert removal.names("replica5") and removal.names("--force")
    service.operate("replica", *words, "--force")
    service.pay(1)


def test_the_service_itself_refuses_a_removal_that_leaves_too_few_disks(site):
    service = site.service(names=[f"replica{n}" for n in range(1, 6)])
    service.kill("replica5")
    service.pay(1)

    def remove(name, **headers):
        changes = {"changes": [{"remove_replica": {"name": name}}]}
        return service.ask("/v1/directory", changes, "operator", LONG, headers)

    status, reply = remove("replica4")
    expect(status == 400 and reply["error"]["code"] == "change_refused", "a refusal", reply)
    assert "replica5" in reply["error"]["message"]
    assert remove("replica4", **{"Kedge-Force": "true"})[0] == 200
    assert remove("replica4")[0] == 200
    assert remove("replica5")[0] == 200
    service.pay(1)


def test_a_removal_waits_while_those_that_stay_need_a_disk_that_hangs(site):
    use_faulty_disks(site)
    service = site.service()
    leader, old, hung = leader_first(service)
    hang_disks(service, hung)
    service.names = [leader, old]
    changes = {"changes": [{"remove_replica": {"name": old}}]}
    status, _ = service.ask("/v1/directory", changes, "operator", LONG, {"Kedge-Force": "true"})
    require(status == 200, "refused")
    time.sleep(7)
    expect(service.try_to_pay(seconds=LONG), "a payment", service.status(leader).get("voters"))
    mend_disks(service, hung)
    expect_to_leave(service, old)
    service.pay(1)


def test_a_removal_under_load_is_made_beside_a_disk_that_is_only_slow(site):
    use_faulty_disks(site)
    service = site.service(snapshot_every=200_000)
    leader, old, slow = leader_first(service)
    slow_disks(service, 1200, slow)
    service.names = [leader, old]

    def pay_until_it_has_left():
        takes_payments(service, leader)
        return old not in service.status(leader).get("voters", [old])

    with ThreadPoolExecutor() as pool:
        paying = pool.submit(within, LONG, pay_until_it_has_left)
        time.sleep(3)
        changes = {"changes": [{"remove_replica": {"name": old}}]}
        service.ask("/v1/directory", changes, "operator", LONG, {"Kedge-Force": "true"})
        has_left, status = paying.result(), service.status(leader)
    expect(has_left, "the removal", status.get("voters"))


def test_the_status_sees_a_disk_hang_in_the_middle_of_a_removal(site):
    use_faulty_disks(site)
    service = site.service()
    leader, old, hung = leader_first(service)
    slow_disks(service, 1200, hung)
    service.names = [leader, old]
    changes = {"changes": [{"remove_replica": {"name": old}}]}
    status, _ = service.ask("/v1/directory", changes, "operator", LONG, {"Kedge-Force": "true"})
    require(status == 200, "refused")
    is_begun = within(LONG, lambda: old not in service.status(leader).get("voters", [old]))
    require(is_begun, "the voters do not change")
    hang_disks(service, hung)
    require(not service.try_to_pay(seconds=15), "a payment did without the disk that hangs")
    expect(not (told := service.status(leader))["can_commit"], "no claim to commit", told)


@pytest.mark.parametrize("old", ["the follower", "the leader"])
def test_a_removal_is_checked_during_an_upgrade(site, old):
    with release("0.5.0"):
        service = site.service(names=replicas(5))
    leader, asked, *_ = leader_first(service)
    for name in set(service.replicas) - {leader if old == "the leader" else asked}:
        service.stop(name)
        service.start(name)
        require(service.opens(LONG), f"{name} did not come back")

    def make_it_follow():
        if service.leader() == asked:
            with release("0.5.0") if old == "the follower" else nullcontext():
                service.stop(asked)
                service.start(asked)
            require(within(LONG, lambda: service.is_current(asked)), f"{asked} did not come back")

    make_it_follow()
    # Neither leads, so that no election follows.
    dead, removed = [name for name in leader_first(service)[1:] if name != asked][:2]
    lose(service, dead)
    changes = {"changes": [{"remove_replica": {"name": removed}}]}

    def is_refused_through_a_follower():
        make_it_follow()
        status, reply = service.call(asked, "/v1/directory", changes, "operator")
        expect(status != 200, "a refusal", reply)
        return service.leader() != asked

    require(within(LONG, is_refused_through_a_follower), f"{asked} keeps coming to lead")
    assert service.ask("/v1/directory", changes, "operator", LONG)[0] == 400


def test_two_removals_at_once_are_judged_one_after_the_other(site):
    use_faulty_disks(site)
    service = site.service(names=replicas(6))
    _, dead, *others = leader_first(service)
    lose(service, dead)

    def remove(name, through):
        changes = {"changes": [{"remove_replica": {"name": name}}]}
        return service.call(through, "/v1/directory", changes, "operator")[0]

    # On slow disks neither is committed before the other is judged.
    slow_disks(service, 100, *service.names)
    with ThreadPoolExecutor() as pool:
        statuses = list(pool.map(remove, others[:2], others[2:]))
    mend_disks(service, *service.names)
    listed = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["replicas"]
    expect(len(listed) >= 5, "one removal at most", statuses)
    # On a busy machine both calls may have timed out. Repeated in turn, just one succeeds.
    for name in others[:2]:
        changes = {"changes": [{"remove_replica": {"name": name}}]}
        service.ask("/v1/directory", changes, "operator", LONG)
    listed = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["replicas"]
    assert len(listed) == 5


def test_a_replica_keeps_its_vote_through_a_restart_while_its_replacement_is_awaited(site):
    service = site.service()
    service.prepare("replica4")
    prepared = tomllib.loads((service.office / "operator.toml").read_text())["replicas"]
    newcomer = next(node for node in prepared if node["name"] == "replica4")
    changes = [{"add_replica": newcomer}, {"remove_replica": {"name": "replica3"}}]
    require(service.ask("/v1/directory", {"changes": changes}, "operator", LONG)[0] == 200, "no")

    def has_left():
        return "replica3" not in service.status("replica1").get("voters", ["replica3"])

    service.stop("replica3")
    expect(not within(5, has_left), "replica3 to keep its vote", "two voters")
    service.start("replica4")
    assert within(LONG, has_left)
    assert within(LONG, lambda: "replica4" in service.status("replica1").get("voters", []))


def test_a_dead_replica_is_removed_although_a_newcomer_is_awaited(site):
    service = site.service(names=replicas(5))
    lose(service, "replica5")
    newcomer = {"name": "new", "url": f"https://127.0.0.1:{free_port()}", "key": "ab" * 32}
    changes = [{"add_replica": newcomer}, {"remove_replica": {"name": "replica5"}}]
    require(service.ask("/v1/directory", {"changes": changes}, "operator", LONG)[0] == 200, "no")
    has_left = within(LONG, lambda: len(service.status("replica1").get("voters", [])) == 4)
    expect(has_left, "four voters", service.status("replica1").get("voters"))


@pytest.mark.parametrize("old", ["the leader", "a follower", "one that was removed unforced"])
def test_a_forced_removal_waits_for_no_newcomer(site, old):
    service = site.service(names=replicas(5))
    name = leader_first(service)[0 if old == "the leader" else -1]
    newcomer = {"name": "new", "url": f"https://127.0.0.1:{free_port()}", "key": "ab" * 32}
    changes = [{"add_replica": newcomer}]
    if "unforced" in old:
        changes += [{"remove_replica": {"name": name}}]
    require(service.ask("/v1/directory", {"changes": changes}, "operator", LONG)[0] == 200, "no")
    words = ("replica", "remove", name, "--force", "--timeout", str(LONG), "--dir", service.office)
    removing = subprocess.Popen([program(), *words], stdout=subprocess.DEVNULL)
    site.callback(lambda: (removing.kill(), removing.wait()))
    within(LONG, lambda: removing.poll() is not None)
    expect(removing.poll() == 0, "the removal", service.status(name).get("voters"))
    expect_to_leave(service, name)
    service.pay(1)


def test_a_forced_replacement_still_waits_for_its_own_newcomer(site):
    service = site.service()
    newcomer = {"name": "new", "url": f"https://127.0.0.1:{free_port()}", "key": "ab" * 32}
    changes = {"changes": [{"add_replica": newcomer}, {"remove_replica": {"name": "replica3"}}]}
    replaced = service.ask("/v1/directory", changes, "operator", LONG, {"Kedge-Force": "true"})
    require(replaced[0] == 200, replaced)
    assert not within(4, lambda: len(service.status("replica1").get("voters", THREE)) == 2)


@pytest.mark.parametrize("mishap", ["it was unforced at first", "the leader dies"])
def test_an_approved_forced_removal_waits_for_no_newcomer(site, mishap):
    service, plan = site.service(names=replicas(6), **APPROVALS), site.dir / "plan.json"
    leader, *_, name = leader_first(service)
    service.prepare("replica7")
    service.names.remove("replica7")

    def send(request, force):
        answer = service.ask("/v1/directory", request, "operator", LONG, {"Kedge-Force": force})
        require(answer[0] == 200, answer)

    send(request_of(service, ("replica", "add", "replica7"), plan, APPROVALS), "false")
    removal = request_of(service, ("replica", "remove", name, "--force"), plan, APPROVALS)
    if "unforced" in mishap:
        send(removal, "false")
        words = ("replica", "remove", name, "--force", "--approved", plan, "--dir", service.office)
        removing = subprocess.Popen([program(), *words], stdout=subprocess.DEVNULL)
        site.callback(lambda: (removing.kill(), removing.wait()))
    else:
        send(removal, "true")
        service.kill(leader)
    expect(within(LONG, lambda: not service.is_running(name)), "it to leave", service.status(name))


def test_a_forced_removal_does_not_wait_for_anothers_replacement(site):
    service = site.service(names=replicas(5))
    newcomer = {"name": "new", "url": f"https://127.0.0.1:{free_port()}", "key": "ab" * 32}
    replacement = [{"add_replica": newcomer}, {"remove_replica": {"name": "replica4"}}]
    for changes in replacement, [{"remove_replica": {"name": "replica5"}}]:
        body, force = {"changes": changes}, {"Kedge-Force": "true"}
        require(service.ask("/v1/directory", body, "operator", LONG, force)[0] == 200, "refused")

    def votes():
        return "replica5" in service.status("replica1").get("voters", ["replica5"])

    expect(within(6, lambda: not votes()), "replica5 to leave", "its vote")


@pytest.mark.parametrize("returns", [True, False])
def test_a_removal_does_not_succeed_while_only_a_silent_replica_has_some_history(site, returns):
    service = site.service(snapshot_every=250)
    service.pay(2000)
    await_history(service)
    service.stop()
    for name in (*THREE[:2], *service.keepers):
        first_segment(service, name).unlink()
    # The one copy is out of reach until its replica is down.
    first = first_segment(service, "replica3")
    hidden = first.rename(site.dir / "hidden")
    service.start()
    require(service.opens(LONG), "closed")
    lose(service, "replica3")
    hidden.rename(first)

    def votes():
        return "replica3" in service.status("replica1").get("voters", ["replica3"])

    with ThreadPoolExecutor() as pool:
        removal = pool.submit(kedge, "replica", "remove", "replica3", "--dir", service.office)
        require(within(LONG, lambda: not votes()), "it still votes")
        if returns:
            expect(not within(3, removal.done), "the command to wait", "its end")
            service.start("replica3")
            assert removal.result().ok, removal.result()
            service.kill("replica3")
            assert service.payments_from(1, LONG)[0] >= 2000
        else:
            expect(removal.result().names("history_incomplete"), "a refusal", removal.result())
            service.operate("replica", "remove", "replica3", "--force")


def test_calling_a_replacement_off_does_not_let_the_old_replica_go_unchecked(site):
    service = site.service(names=[f"replica{n}" for n in range(1, 6)])
    service.kill("replica5")
    service.pay(1)
    newcomer = {"name": "new", "url": f"https://127.0.0.1:{free_port()}", "key": "ab" * 32}

    def change(*changes):
        return service.ask("/v1/directory", {"changes": changes}, "operator", LONG)

    replaced = change({"add_replica": newcomer}, {"remove_replica": {"name": "replica4"}})
    require(replaced[0] == 200, replaced)
    called_off = change({"remove_replica": {"name": "new"}})
    expect(called_off[0] == 400, "a refusal", called_off)
    service.pay(1)


def overtakes_a_removal(service):
    """Whether a forced removal came in time. If so, the checked one before it must be refused."""
    leader, dark, first, second, *_ = leader_first(service)
    service.signal(signal.SIGSTOP, dark)
    service.pay(1)

    def remove(name, headers=()):
        changes = {"changes": [{"remove_replica": {"name": name}}]}
        return service.call(leader, "/v1/directory", changes, "operator", headers)[0]

    with ThreadPoolExecutor() as pool:
        began, checked = time.monotonic(), pool.submit(remove, first)
        time.sleep(0.2)
        is_made = remove(second, {"Kedge-Force": "true"}) == 200
        # The dark replica keeps the first one's roll waiting for a second.
        is_in_time = is_made and time.monotonic() - began < 1
    expect(not is_in_time or checked.result() != 200, "a refusal", "two removals")
    service.kill()
    # Only its reply may have been late. The first alone leaves enough replicas, and would be made.
    return is_in_time or (is_made and checked.result() == 400)


def test_a_removal_is_judged_after_one_that_overtakes_it(site):
    services = (site.service(f"office{number}", names=replicas(6)) for number in count())
    require(within(LONG, lambda: overtakes_a_removal(next(services))), "none was overtaken")


def test_a_replica_that_is_removed_while_it_is_paused_erases_its_keys_when_it_wakes(site):
    service = site.service()
    paused = next(name for name in THREE if name != service.leader())
    service.signal(signal.SIGSTOP, paused)
    service.operate("replica", "remove", paused)
    # Every word that was sent to it meanwhile is gone with these processes.
    others = set(THREE) - {paused}
    service.kill(*others)
    service.start(*others)
    time.sleep(6)
    service.signal(signal.SIGCONT, paused)
    expect_to_leave(service, paused)


def expect_to_leave(service, name):
    has_left = within(LONG, lambda: not service.is_running(name))
    expect(has_left and not service_keys(service, name), "no keys", service_keys(service, name))
    assert "erased its keys" in (service.node(name) / "node.key").read_text()


@pytest.mark.parametrize("past", ["none", "a snapshot", "a recovery", "an earlier removal"])
def test_a_replica_that_restarts_as_it_is_removed_erases_its_keys(site, past):
    service = site.service(names=replicas(4 if past == "none" else 5))
    if past == "an earlier removal":
        service.operate("replica", "remove", "replica5")
        service.names.remove("replica5")
        expect_to_leave(service, "replica5")
    elif past != "none":
        service.pay(1500)
    if past == "a recovery":
        require(service.recover().ok and service.opens(LONG), "no recovery")
    old = leader_first(service)[-1]
    lose(service, old)
    service.operate("replica", "remove", old)
    service.start(old)
    expect_to_leave(service, old)
    service.pay(1)


@pytest.mark.parametrize("has", ["an empty disk", "an earlier certificate", "both"])
def test_a_removed_replica_erases_its_keys_whatever_it_returns_with(site, has):
    service = site.service(names=replicas(4))
    old = leader_first(service)[-1]
    lose(service, old)
    service.operate("replica", "remove", old, "--timeout", LONG)
    if has != "an earlier certificate":
        empty(service.data(old))
    if has != "an empty disk":
        require(within(LONG, lambda: service.recover().ok), "no recovery")
    service.start(old)
    has_left = within(WATCH, lambda: not service.is_running(old))
    expect(has_left and not service_keys(service, old), "no keys", service_keys(service, old))


def test_a_replica_that_crashes_between_its_answer_and_the_erasure_is_told_again(site):
    service = site.service(names=replicas(2))
    old = leader_first(service)[-1]
    keys = [service.node(old) / "node.key", *service_keys(service, old)]
    keys = {path: path.read_bytes() for path in keys}
    service.operate("replica", "remove", old)
    expect_to_leave(service, old)
    for path, key in keys.items():  # As such a crash would have left them.
        path.touch(0o600)
        path.write_bytes(key)
    service.start(old)
    expect_to_leave(service, old)


def test_a_paused_replica_that_is_removed_added_again_and_woken_keeps_its_keys(site):
    service = site.service(names=replicas(5))
    prepared = tomllib.loads((service.office / "operator.toml").read_text())["replicas"]
    for _ in range(3):
        leader, *_, name = service.names = leader_first(service)  # So it is asked last.
        service.signal(signal.SIGSTOP, name)
        service.operate("replica", "remove", name, "--force", "--timeout", LONG)
        time.sleep(1)  # The word to erase its keys is on its way.
        again = {"changes": [{"add_replica": next(it for it in prepared if it["name"] == name)}]}
        require((listed := ask_to_change(service, again))[0] == 200, listed)
        service.signal(signal.SIGCONT, name)

        def is_decided(name=name, leader=leader):
            return not service.is_running(name) or name in service.status(leader).get("voters", [])

        require(within(LONG, is_decided), "it neither left nor came back")
        expect(service_keys(service, name), "it to keep its keys", "none")


@pytest.mark.parametrize("role", ["replica", "spare"])
def test_a_node_that_is_listed_again_keeps_its_key_if_one_that_lags_turns_it_away(
    isolated_site, role
):
    service, network = isolated_site.service(names=replicas(5)), isolated_site.network
    prepared = tomllib.loads((service.office / "operator.toml").read_text())["replicas"]
    *current, lagging, name = leader_first(service)
    service.signal(signal.SIGSTOP, name)
    service.operate("replica", "remove", name, "--force", "--timeout", LONG)
    time.sleep(0.7)  # The word to erase its keys waits in its socket.
    network.cut(service.ports_of(lagging), service.ports_of(*current))
    network.block(service.ports_of(*current), callers=service.ports_of(name))
    again = {"changes": [{f"add_{role}": next(it for it in prepared if it["name"] == name)}]}
    service.names = current
    require((listed := ask_to_change(service, again))[0] == 200, listed)
    service.signal(signal.SIGCONT, name)
    has_left = within(6, lambda: not service.is_running(name))
    expect(not has_left, "it to keep its key", service.log(name)[-200:])
    network.heal()
    service.pay(1)
    assert within(LONG, lambda: service.is_current(name))


def test_a_replica_that_was_taken_back_makes_a_majority_with_one_that_was_away(isolated_site):
    service, network = isolated_site.service(names=replicas(4)), isolated_site.network
    leader, old, back, away = leader_first(service)
    lose(service, back)
    service.operate("replica", "remove", back, "--force", "--timeout", LONG)
    service.pay(1)
    require(within(LONG, lambda: service.is_current(away)), "it lags")
    time.sleep(1)
    network.cut(service.ports_of(away), service.ports_of(leader, old, back))
    service.names = [leader, old]
    prepared = tomllib.loads((service.office / "operator.toml").read_text())["removed"]
    again = {"changes": [{"add_replica": prepared[0]}, {"remove_replica": {"name": old}}]}
    listed = ask_to_change(service, again, {"Kedge-Force": "true"})
    require(listed[0] == 200, listed)
    service.start(back)
    require(within(LONG, lambda: not service.is_running(old)), "it was not replaced")

    service.kill(leader)
    network.rules = []  # The dead must deliver nothing late.
    network.cut(service.ports_of(away), service.ports_of(leader, old))
    service.names = [back, away]
    expect(service.try_to_pay(seconds=WATCH), "a payment", "none")


def test_a_replica_that_comes_back_as_a_spare_gives_up_the_service_key(site):
    service = site.service()
    service.kill("replica3")
    service.operate("replica", "remove", "replica3")
    service.operate("spare", "add", "replica3")
    service.start("replica3")
    within(LONG, lambda: not service_keys(service, "replica3"))
    expect(not service_keys(service, "replica3"), "no service key", "one")
    service.pay(1)
    assert within(LONG, lambda: service.is_current("replica3"))
    assert service.call("replica3", "/v1/accounts/B")[0] == 503


def test_a_newcomer_that_is_removed_before_it_votes_gives_up_the_service_key(isolated_site):
    service = isolated_site.service()
    service.prepare("replica4")
    isolated_site.network.block(service.ports_of("replica4"), callers=service.ports_of(*THREE))
    service.start("replica4")
    prepared = tomllib.loads((service.office / "operator.toml").read_text())["replicas"]
    changes = [{"add_replica": next(node for node in prepared if node["name"] == "replica4")}]
    status, _ = service.ask("/v1/directory", {"changes": changes}, "operator", LONG)
    require(status == 200, "refused")
    require(within(LONG, lambda: service_keys(service, "replica4")), "it was never sent the key")

    service.operate("replica", "remove", "replica4")
    within(LONG, lambda: not service_keys(service, "replica4"))
    expect(not service_keys(service, "replica4"), "no service key", "one")


def test_a_spare_that_is_removed_is_fed_no_more_while_a_replacement_waits(site):
    service = site.service(names=(*THREE, "spare1"))
    service.prepare("replica4")
    prepared = tomllib.loads((service.office / "operator.toml").read_text())["replicas"]
    newcomer = next(node for node in prepared if node["name"] == "replica4")
    changes = [{"add_replica": newcomer}, {"remove_replica": {"name": "replica3"}}]
    require(service.ask("/v1/directory", {"changes": changes}, "operator")[0] == 200, "refused")
    service.operate("spare", "remove", "spare1")

    def misses_a_payment():
        service.pay(1)
        return not within(2, lambda: service.status("spare1").get("commit", 0) >= service.seqno)

    expect(within(LONG, misses_a_payment), "the spare to fall behind", "every payment on it")


def test_a_revoked_mirror_is_admitted_again_only_by_its_name(site):
    service = site.service(names=(*THREE, "mirror1", "mirror2"))

    def listed():
        mirrors = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["mirrors"]
        return [mirror["name"] for mirror in mirrors]

    service.operate("mirror", "revoke", "mirror2")
    service.prepare("mirror3")
    service.operate("mirror", "admit", "--all")
    expect(listed() == ["mirror1", "mirror3"], "mirror2 to stay out", listed())
    service.operate("mirror", "admit", "mirror2")
    assert listed() == ["mirror1", "mirror2", "mirror3"]
