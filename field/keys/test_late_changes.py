"""An attempt at a change that its sender gave up arrives after a later change."""

import signal
import time
from contextlib import nullcontext

import pytest

from kedge import AccountChange, Client
from rigs.operators import APPROVALS, change, request_of
from rigs.service import LONG, THREE, expect, kedge, release, require
from rigs.upgrading import upgrade

UNFREEZE = {"changes": [{"id": "A", "frozen": False}]}


def is_frozen(service):
    return service.ask("/v1/accounts/A", seconds=LONG)[1]["frozen"]


def behind_a_paused_follower(service, first, then):
    """`first` is sent to a follower that is paused, and answered by another replica. The follower
    wakes after `then`."""
    leader = service.leader()
    follower = next(name for name in service.replicas if name != leader)
    ports = service.ports_of(follower, *set(service.replicas) - {follower})
    with Client(
        [f"https://127.0.0.1:{port}" for port in ports],
        identity=service.identity,
        certificate=service.office / "operator.pem",
        key=service.office / "operator.key",
        patience=LONG,
    ) as operator:
        operator.account("A")
        service.signal(signal.SIGSTOP, follower)
        first(operator)
        then()
        service.signal(signal.SIGCONT, follower)
        require(service.opens(LONG), "the follower did not come back")
        time.sleep(1)


def test_an_abandoned_attempt_does_not_undo_a_freeze(site):
    service = site.service()
    service.operate("change-accounts", "A", "--freeze")
    for _ in range(3):
        behind_a_paused_follower(
            service,
            lambda operator: operator.change_accounts([AccountChange("A", frozen=False)]),
            lambda: service.operate("change-accounts", "A", "--freeze"),
        )
        expect(is_frozen(service), "A to stay frozen", "A thawed")


def test_an_abandoned_attempt_does_not_list_a_revoked_key_again(site):
    service = site.service()
    addition = {"changes": [{"add_bank": {"name": "bank", "key": service.new_key("gateway")}}]}
    for _ in range(3):
        behind_a_paused_follower(
            service,
            lambda operator: operator.call("/v1/directory", addition),
            lambda: service.operate("key", "revoke", service.office / "gateway.pem"),
        )
        status, _ = service.ask("/v1/accounts/A", caller="gateway", seconds=LONG)
        expect(status == 403, "the key to stay out", status)


def unfreeze(service, precondition):
    headers = {"Kedge-Precondition": precondition}
    status, reply = service.ask("/v1/account-changes", UNFREEZE, "operator", LONG, headers)
    return status, reply.get("error", {})


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("later", "code"),
    [(["--freeze"], "precondition_needed"), (["--unfreeze", "--freeze"], "overtaken")],
)
def test_a_precondition_lapses_with_any_later_change(site, later, code, restarts):
    """The values are as they were, and a freeze of what is frozen alters nothing."""
    service = site.service()
    service.operate("change-accounts", "A", "--freeze")
    status, error = unfreeze(service, "new")
    expect((status, error.get("code")) == (409, "precondition_needed"), "a precondition", status)

    for flag in later:
        service.operate("change-accounts", "A", flag)
    if restarts:
        service.kill()
        service.start()
    status, error = unfreeze(service, error["precondition"])
    expect((status, error.get("code")) == (409, code), code, (status, error))
    expect(is_frozen(service), "A to stay frozen", "A thawed")


def test_a_precondition_is_renewed_and_a_repeat_succeeds(site):
    service = site.service()
    service.operate("change-accounts", "A", "--freeze")
    precondition = "new"
    for _ in range(20):
        status, error = unfreeze(service, precondition)
        if status != 409:
            break
        precondition = error["precondition"]
    assert (status, is_frozen(service)) == (200, False)
    assert precondition != "new"
    assert unfreeze(service, precondition)[0] == 200
    assert unfreeze(service, "soon")[0] == 400


def test_other_changes_hold_back_neither_a_freeze_nor_a_revocation(site):
    """A distant operator always finds that somebody near has changed something meanwhile."""
    service = site.service()
    key = service.new_key("deputy")
    addition = {"changes": [{"add_operator": {"key": key}}]}
    require(service.ask("/v1/directory", addition, "operator", LONG)[0] == 200, "not listed")
    for path, wanted in [
        ("/v1/account-changes", {"id": "A", "frozen": True}),
        ("/v1/directory", {"revoke_key": {"key": key}}),
    ]:
        precondition = "new"
        for limit in range(10):
            headers = {"Kedge-Precondition": precondition}
            status, reply = service.ask(path, {"changes": [wanted]}, "operator", LONG, headers)
            if status != 409:
                break
            precondition = reply["error"]["precondition"]
            service.operate("change-accounts", "B", "--credit-limit", limit)
            service.ask("/v1/directory", addition, "deputy", LONG)
        expect(status == 200, f"{change} to be made", reply)


def late_attempt(service, *changes):
    """Gives the function that delivers an attempt which has its precondition now."""
    request = {"changes": changes}
    # Release 0.3.0 knows none, and applies this one.
    precondition = attempt(service, request, "new")[1].get("error", {}).get("precondition", "new")
    return lambda: attempt(service, request, precondition)


@pytest.mark.parametrize(
    ("is_revoked", "role"),
    [(True, ["--auditor"]), (True, ["--bank", "bank"]), (False, ["--auditor"])],
)
def test_a_late_revocation_does_not_shut_out_a_key_that_was_listed_again(site, is_revoked, role):
    service = site.service()
    service.operate("key", "add", "--auditor", key := service.new_key("gateway"))
    deliver = late_attempt(service, {"revoke_key": {"key": key}})
    if is_revoked:
        service.operate("key", "revoke", key)
    service.operate("key", "add", *role, key)
    expect((answer := deliver())[0] == 409, "it to be turned back", answer)
    assert service.ask("/v1/accounts/A", caller="gateway", seconds=LONG)[0] == 200
    service.operate("key", "revoke", key)
    assert service.ask("/v1/accounts/A", caller="gateway", seconds=LONG)[0] == 403


def test_a_revocation_wins_over_another_operator_who_restates_the_key(site):
    """That operator's key may be stolen too."""
    service = site.service()
    service.operate("key", "add", "--operator", service.new_key("deputy"))
    service.operate("key", "add", "--auditor", key := service.new_key("gateway"))
    deliver = late_attempt(service, {"revoke_key": {"key": key}})
    again = {"changes": [{"add_auditor": {"key": key}}]}
    require(service.ask("/v1/directory", again, "deputy", LONG)[0] == 200, "refused")
    expect((answer := deliver())[0] == 200, "the revocation", answer)
    assert service.ask("/v1/accounts/A", caller="gateway", seconds=LONG)[0] == 403


def test_a_late_attempt_does_not_lower_a_setting_again(site):
    service = site.service(recover_after="2h")
    deliver = late_attempt(service, {"recover_after_ms": 3_600_000})
    for time_given in "1h", "3h":
        service.operate("policy", "--recover-after", time_given)
    expect((answer := deliver())[0] == 409, "it to be turned back", answer)
    assert service.ask("/v1/directory", caller="operator")[1]["recover_after_ms"] == 10_800_000


def test_a_late_attempt_with_no_precondition_does_not_undo_a_freeze(site):
    service = site.service()
    service.operate("change-accounts", "A", "--freeze")
    status, reply = service.ask("/v1/account-changes", UNFREEZE, "operator", LONG)
    expect(is_frozen(service), "A to stay frozen", "A thawed")
    assert (status, reply["error"]["code"]) == (409, "precondition_needed")


@pytest.mark.parametrize("since", ["nothing", "a recovery", "the upgrade"])
def test_a_late_attempt_with_no_precondition_does_not_undo_a_revocation(site, since):
    with release("0.4.0") if since == "the upgrade" else nullcontext():
        service = site.service()
        addition = {"changes": [{"add_auditor": {"key": (key := service.new_key("gateway"))}}]}
        require(service.ask("/v1/directory", addition, "operator", LONG)[0] == 200, "refused")
        service.operate("key", "revoke", key)
    if since == "a recovery":
        require(service.recover().ok, "no recovery")
        service.stop()
        service.start()
    if since == "the upgrade":
        upgrade(service)
    answer = service.ask("/v1/directory", addition, "operator", LONG)
    expect(answer[0] == 409, "it to be turned back", answer)
    assert service.ask("/v1/accounts/A", caller="gateway", seconds=LONG)[0] == 403


@pytest.mark.parametrize("approvals", [{}, APPROVALS], ids=["alone", "approved"])
def test_a_command_that_finds_nothing_to_do_still_turns_a_late_attempt_back(site, approvals):
    """Each late attempt is planned by one command, and taken back by its opposite. That needs the
    same approvals, or one operator could cancel what several have approved."""
    service = site.service(names=(*THREE, "replica4"), **approvals)
    service.prepare("spare1", "mirror1")
    key, plan = service.new_key("gateway"), site.dir / "plan.json"
    service.new_key("other")
    for first, then in [
        (("replica", "add", "spare1"), ("replica", "remove", "spare1")),
        (("replica", "remove", "replica4", "--force"), ("replica", "add", "replica4")),
        (("key", "add", "--bank", "bank", key), ("key", "revoke", key)),
        (("key", "add", "--auditor", key), ("key", "rotate", key, service.office / "other.pem")),
        (("mirror", "admit", "mirror1"), ("mirror", "revoke", "mirror1")),
        (("mirror", "admit", "mirror1"), ("mirror", "revoke", "--all")),
    ]:
        late = request_of(service, first, plan, approvals)
        precondition = attempt(service, late, "new")[1]["error"]["precondition"]
        alone = kedge(*then, "--dir", service.office, "--timeout", LONG)
        if approvals:
            expect(not alone.ok, f"{then} to claim nothing", alone)
            change(service, "replica", "remove", "spare1")
        status, reply = attempt(service, late, precondition)
        expect(status == (400 if approvals else 409), f"{first} to fail after {then}", reply)


def test_a_late_rotation_does_not_list_a_key_that_the_replaced_one_has_revoked(site):
    service = site.service()
    old, new = map(service.new_key, ("old", "new"))
    service.operate("key", "add", "--operator", old)
    words = ["key", "rotate", service.office / "old.pem", new]
    late = request_of(service, words, site.dir / "plan.json", None)
    status, reply = attempt(service, late, "new")
    require(status == 409, reply)
    for kind in "add_operator", "revoke_key":
        body, header = {"changes": [{kind: {"key": new}}]}, {"Kedge-Precondition": "new"}
        while (answer := service.ask("/v1/directory", body, "old", LONG, header))[0] == 409:
            header["Kedge-Precondition"] = answer[1]["error"]["precondition"]
        require(answer[0] == 200, answer)
    answer = attempt(service, late, reply["error"]["precondition"])
    expect(answer[0] == 409, "the rotation to be turned back", answer)


@pytest.mark.parametrize(
    ("command", "floods"),
    [("revoke", False), ("revoke", True), ("rotate", False)],
)
def test_a_stolen_keys_refused_requests_do_not_hold_back_its_approved_revocation(
    site, command, floods
):
    service = site.service(**APPROVALS)
    stolen, new = "operators/operator3", service.new_key("next")
    words = ["key", command, service.office / f"{stolen}.pem"]
    words += [new] if command == "rotate" else []
    request = request_of(service, words, site.dir / "plan.json", APPROVALS)
    junk = {"changes": [*request["changes"], {"snapshot_every": 5}]}
    precondition = "new"
    for _ in range(10):
        status, reply = attempt(service, request, precondition)
        if status != 409:
            break
        precondition = reply["error"]["precondition"]
        require(service.ask("/v1/directory", junk, stolen, LONG)[0] == 400, "it was not refused")
        # About more keys than a leader remembers.
        for part in range(33 if floods else 0):
            keys = [{"add_operator": {"key": f"{part:032x}{n:032x}"}} for n in range(8192)]
            service.ask("/v1/directory", {"changes": keys}, stolen, LONG)
    expect(status == 200, "the revocation", reply)
    assert service.ask("/v1/directory", caller=stolen, seconds=LONG)[0] == 403


def attempt(service, request, precondition):
    headers = {"Kedge-Precondition": precondition}
    return service.ask("/v1/directory", request, "operator", LONG, headers)
