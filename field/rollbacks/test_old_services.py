"""Machines come back that still believe in voters, or in an identity, that the service has left."""

import shutil
import signal
import time

import pytest

from rigs import operators
from rigs.identities import bring_back
from rigs.images import image
from rigs.keys import ask_to_change
from rigs.service import LONG, THREE, expect, kedge, known_issue, require, within

SPARES = ("spare1", "spare2", "spare3")
# A roll call that may be held at all is over in about a second.
WATCH = 6


def any_answers(service, names):
    return within(WATCH, lambda: [n for n in names if service.call(n, "/v1/accounts/B")[0] == 200])


def wrong_balances(service, names, seconds=WATCH):
    """A cut can leak the last entries as it is moved, and a true answer is then no fault."""

    def wrong():
        replies = (service.call(name, "/v1/accounts/B") for name in names)
        return [
            it["balance"] for code, it in replies if code == 200 and it["balance"] != service.paid
        ]

    return within(seconds, wrong)


@pytest.mark.parametrize("founders", [THREE[:1], THREE])
def test_founders_that_are_rolled_back_do_not_reopen_by_themselves(site, founders):
    service = site.service(names=founders)
    put_back = [image(service, name, service.data(name)) for name in founders]
    later = [f"replica{n}" for n in range(4, 5 + len(founders))]
    service.prepare(*later)
    service.start(*later)
    for name in later:
        service.operate("replica", "add", name)
    service.pay(100)

    service.signal(signal.SIGSTOP, *later)
    for one in put_back:
        one()
    service.start(*founders)
    stale = any_answers(service, founders)
    expect(not stale, "no answer from the old ledger", stale)
    assert within(LONG, lambda: "rolled back" in service.status(founders[0]).get("message", ""))

    service.signal(signal.SIGCONT, *later)
    assert service.opens(LONG)
    assert service.balance() == 100


def test_lost_replicas_stay_shut_on_the_word_of_their_spares(site):
    service = site.service(names=THREE + SPARES)
    service.pay(100)
    require(service.opens(LONG), "the spares are behind")
    old = shutil.copy(service.identity, site.dir / "old.pem")
    service.kill(*THREE)
    service.lose_keepers()
    require(service.recover_as_advised().ok, "no recovery")
    service.pay(10)

    service.identity = old
    service.lose_keepers()
    bring_back(service, *THREE)
    stale = any_answers(service, THREE)
    expect(not stale, "no answer under the ended identity", stale)

    def knows(name):
        return service.status(name).get("state") == "recovering"

    assert within(LONG, lambda: all(map(knows, THREE)))
    service.kill()
    bring_back(service, *THREE)
    stale = any_answers(service, THREE)
    expect(not stale, "no answer once the spares are gone too", stale)


def test_a_drill_on_the_spares_keeps_nobody_from_reopening(site):
    service = site.service(names=THREE + SPARES)
    service.pay(100)
    require(service.opens(LONG), "the spares are behind")
    drill = service.recover_as_advised("--drill")
    require(drill.ok, f"drill: {drill}")
    time.sleep(WATCH)
    service.kill(*THREE)
    service.start(*THREE)
    assert service.try_to_pay(seconds=LONG)


@pytest.mark.parametrize("crashes", [2, 3])
def test_two_rollbacks_behind_a_cut_lose_nothing(isolated_site, crashes):
    names = [f"replica{n}" for n in range(1, 8)]
    service, network = isolated_site.service(names=names), isolated_site.network
    names.sort(key=service.leader().__ne__)
    near, rolled = names[:2], names[2:4]
    crashed, far = names[4 : 4 + crashes], names[4 + crashes :]
    put_back = [image(service, name, service.data(name)) for name in rolled]
    network.cut(service.ports_of(*near, *rolled), service.ports_of(*crashed, *far))
    service.pay(100)
    time.sleep(WATCH)

    service.kill(*crashed)
    for one in put_back:
        one()
    service.signal(signal.SIGSTOP, *near, *far)
    network.heal()
    network.cut(service.ports_of(*near), service.ports_of(*rolled, *crashed, *far))
    service.signal(signal.SIGCONT, *near, *far)
    service.start(*rolled, *crashed)
    stale = wrong_balances(service, rolled + crashed + far)
    expect(not stale, "no answer without the payments", stale)
    network.heal()
    assert service.opens(LONG)
    assert service.balance() == 100


def test_a_roll_call_does_not_pass_over_the_only_holder_that_answers(isolated_site):
    names = [f"replica{n}" for n in range(1, 8)]
    service, network = isolated_site.service(names=names), isolated_site.network
    ports = service.ports_of
    names.sort(key=service.leader().__ne__)
    (dark, mute), rolled, crashed, far = names[:2], names[2:4], names[4:6], names[6:]
    put_back = [image(service, name, service.data(name)) for name in rolled]
    network.cut(ports(dark, mute, *rolled), ports(*crashed, *far))
    service.pay(100)
    time.sleep(WATCH)

    service.kill(mute, *crashed)
    for one in put_back:
        one()
    service.signal(signal.SIGSTOP, dark, *far)
    network.heal()
    network.cut(ports(dark), ports(mute, *rolled, *crashed, *far))
    network.block(ports(*rolled, *crashed, *far), callers=ports(mute))
    service.signal(signal.SIGCONT, dark, *far)
    service.start(mute, *rolled, *crashed)
    stale = wrong_balances(service, rolled + crashed + far, 2 * WATCH)
    expect(not stale, "no answer without the payments", stale)
    network.heal()
    assert service.opens(LONG)
    assert service.balance() == 100


def test_marks_of_a_history_that_every_disk_left_hold_up_no_later_roll_call(site):
    service = site.service()
    put_back = [image(service, name, service.data(name)) for name in THREE]
    for _ in range(3):
        service.kill()
        service.start()
        require(service.opens(LONG), "closed")
    time.sleep(WATCH / 2)
    service.kill()
    for one in put_back:
        one()
    service.start()
    require(service.opens(LONG), "closed")

    service.kill(*THREE[:2])
    service.start(*THREE[:2])
    expect(service.try_to_pay(seconds=LONG), "payments", service.status("replica1").get("message"))


def change(service, **keys):
    changes = [{kind: {"key": key}} for kind, key in keys.items()]
    status, reply = ask_to_change(service, {"changes": changes})
    require(status == 200, reply)


def lose_changes(service, make_changes, whole_machines=()):
    """Rolls every disk back to before them. Only the replicas and the keepers start again."""
    service.pay(1)
    require(service.opens(LONG), "some replica lags")
    put_back = [
        image(service, name, service.node(name) if name in whole_machines else service.imaged(name))
        for name in service.names
    ]
    service.pay(2000)
    make_changes()
    service.pay(1500)  # A change is noted before it is sealed.
    # The commit point is marked once a second, and the first mark may have been under way.
    marks = service.node("replica1") / "marks"
    for _ in range(2):
        before = marks.read_bytes()
        service.pay(1)
        require(within(LONG, lambda before=before: marks.read_bytes() != before), "no mark")
    require(service.opens(LONG), "some replica lags")
    service.stop()
    for one in put_back:
        one()
    service.names = [*THREE, *service.keepers]
    service.start()
    service.seqno = 0


def expect_to_stay_closed(service):
    def is_decided():
        return all(
            it.get("state") == "open" or "noted the operators" in (it.get("message") or "")
            for it in map(service.status, THREE)
        )

    require(within(LONG, is_decided), service.status("replica1"))
    stale = any_answers(service, THREE)
    expect(not stale, "no answer from a ledger with the earlier operators", stale)


def recovered_operators(service):
    service.lose_keepers()
    require((done := service.recover_as_advised()).ok and service.opens(LONG), done)
    return service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["operator"]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("lost", ["no change", "a revocation", "one that was undone"])
def test_a_key_that_is_revoked_after_every_disk_went_back_stays_out(site, lost, restarts):
    service = site.service()
    old, new, passing = map(service.new_key, ("old", "new", "passing"))
    for key in old, passing:
        change(service, add_operator=key)

    def make_changes():
        if lost != "no change":
            change(service, revoke_key=passing)
        if lost == "one that was undone":
            service.pay(1500)
            change(service, add_operator=passing)

    lose_changes(service, make_changes)
    if restarts:
        service.opens(WATCH)
        service.kill()
        service.start()
    if lost == "a revocation":
        expect_to_stay_closed(service)
        assert passing not in recovered_operators(service)
    require(service.opens(LONG), "closed")
    change(service, add_operator=new, revoke_key=old)

    def served():
        return [service.call(name, "/v1/accounts/B", caller="old")[0] for name in THREE]

    expect(200 not in (first := served()), "the key to stay out", first)
    assert within(LONG, lambda: served() == [403] * 3)
    assert lost == "a revocation" or "a change of the operators" not in str(service.alarms())
    require((done := service.recover()).ok and service.opens(LONG), done)
    listed = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["operator"]
    expect(new in listed and old not in listed, "the rotation to hold", listed)


def test_a_rotation_that_every_disk_has_lost_still_holds(site):
    service = site.service()
    old, new = map(service.new_key, ("old", "new"))
    change(service, add_operator=old)
    lose_changes(service, lambda: change(service, add_operator=new, revoke_key=old))
    theft = {"changes": [{"add_auditor": {"key": "ab" * 32}}]}
    status = service.ask("/v1/directory", theft, "old", WATCH)[0]
    expect(status != 200, "no change by the revoked key", status)
    expect_to_stay_closed(service)
    status, reply = service.call("replica1", "/v1/status", caller="new")
    expect(status == 200, "the reason for the current key", reply)
    thiefs = operators.copy_office(service, "thief")
    for kind in ("pem", "key"):
        shutil.copy(thiefs / f"old.{kind}", thiefs / f"operator.{kind}")
    refused = kedge("recover", "--config", thiefs / "operator.toml")
    expect(operators.code(refused) == "not_admitted", "no recovery by the revoked key", refused)
    listed = recovered_operators(service)
    expect(new in listed and old not in listed, "the rotation to hold", listed)


def test_approved_operators_recover_from_a_rollback_that_lost_their_rotation(site):
    service = site.service(**operators.APPROVALS)
    revoked = []
    lose_changes(service, lambda: revoked.append(operators.rotate_operator(service)))
    expect_to_stay_closed(service)
    service.lose_keepers()
    dry_run, plan = operators.planned(service, "--accept-loss")
    require(dry_run.ok, dry_run)
    expect((done := service.recover("--approved", plan)).ok, "a recovery", done)
    assert revoked[0] not in operators.directory(service)["operator"]
    service.pay(1)


def test_a_rollback_to_a_longer_history_does_not_undo_a_revocation(site):
    service = site.service()
    change(service, add_operator=(old := service.new_key("old")))
    longer = []

    def copy_disks():
        service.stop()
        longer.append(operators.take_images(service, *THREE, *service.keepers))
        service.start()

    lose_changes(service, copy_disks)
    change(service, revoke_key=old)
    service.pay(1500)
    require(service.opens(LONG), "some replica lags")
    service.stop()
    longer[0]()
    service.start()
    expect_to_stay_closed(service)


@pytest.mark.parametrize("attempt", range(3))
def test_a_revocation_just_before_every_disk_goes_back_still_holds(site, attempt):
    """The replicas are killed as the answer arrives. Whatever they do only later is lost."""
    service = site.service()
    change(service, add_operator=(old := service.new_key("old")))
    put_back = [image(service, name, service.imaged(name)) for name in service.names]
    change(service, revoke_key=old)
    service.signal(signal.SIGKILL, *THREE)
    for one in put_back:
        one()
    service.start()
    expect_to_stay_closed(service)


def test_a_rollback_does_not_let_a_spent_approval_count_again(site):
    service = site.service(operators=3, operators_needed=2)
    key = service.new_key("passing")

    def add_and_revoke():
        operators.change(service, "key", "add", "--operator", key)
        operators.change(service, "key", "revoke", key)

    lose_changes(service, add_and_revoke)
    expect_to_stay_closed(service)
    service.lose_keepers()
    _, plan = operators.planned(service, "--accept-loss")
    expect((done := service.recover("--approved", plan)).ok, "a recovery", done)


def test_a_spares_note_of_a_lost_history_does_not_undo_a_revocation(site):
    service = site.service(names=(*THREE, "spare1"))
    old, passing = map(service.new_key, ("old", "passing"))
    change(service, add_operator=old)

    def add_and_revoke():
        change(service, add_operator=passing)
        service.pay(1)
        require(service.opens(LONG), "some node lags")
        change(service, revoke_key=passing)

    lose_changes(service, add_and_revoke)
    require(service.opens(LONG), "closed")
    service.stop()
    put_back = operators.take_images(service, *THREE, *service.keepers)
    service.start()
    change(service, revoke_key=old)
    service.pay(1)
    time.sleep(2)
    service.stop()
    put_back()
    service.start("spare1")
    time.sleep(1)
    service.start()
    expect_to_stay_closed(service)


AWAY = known_issue("after images of every replica, a node that is away keeps the lost operators")


@pytest.mark.parametrize(
    ("whole_machines", "is_late"),
    [((), True), (THREE, False), pytest.param(THREE, True, marks=AWAY)],
)
def test_a_spare_that_returns_after_a_rollback_keeps_a_revoked_key_out(
    site, whole_machines, is_late
):
    service = site.service(names=(*THREE, "spare1"))
    old, passing = map(service.new_key, ("old", "passing"))
    for key in old, passing:
        change(service, add_operator=key)
    lose_changes(service, lambda: change(service, revoke_key=passing), whole_machines)
    if not service.opens(LONG if whole_machines else WATCH):
        recovered_operators(service)

    def start_spare():
        shutil.copy(service.identity, service.node("spare1") / "service.pem")
        service.start("spare1")
        require(within(LONG, lambda: service.is_current("spare1")), "the spare lags")

    def status():
        return service.call("spare1", "/v1/status", caller="old")[0]

    if not is_late:
        start_spare()
        assert "a change of the operators" in str(service.status("spare1"))
    change(service, revoke_key=old)
    service.pay(1)
    if is_late:
        start_spare()
    else:
        within(LONG, lambda: status() == 403)
    expect((last := status()) != 200, "a refusal", last)
