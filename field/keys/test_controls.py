"""A stop or a freeze outlasts a thief, and no operator alone gets past a cap on credit."""

from contextlib import closing

import pytest

from kedge import Payment
from rigs.bank_programs import Desk
from rigs.descriptions import apply, approved_plan, edit
from rigs.holds import add_payee, decide, hold, pay
from rigs.operators import APPROVALS, approve, change, code, directory, kept, planned, request_of
from rigs.service import LONG, NO_LIMIT, kedge, within


def as_operator(service, *words):
    return kedge(*words, "--dir", service.office, "--timeout", LONG)


def test_a_stop_holds_against_the_banks_own_key_until_operators_lift_it(site):
    service = site.service(**APPROVALS)
    stolen, one = service.office / "banks/bank.pem", [Payment("A", "B", 1, "EUR")]
    bank = site.enter_context(closing(Desk(service, site.dir / "desk").client(patience=LONG)))
    channel = bank.channel("thief")
    assert service.as_bank("bank", "stop", "bank").names("NOTHING WAS STOPPED")
    assert channel.pay(one)[0].reason is None

    bank.stop_payments()
    assert channel.pay(one)[0].reason == "bank_stopped" and bank.controls()["stopped"]
    assert service.as_bank("bank", "stop").ok
    lift = {"changes": [{"lift_stop": {"bank": "bank"}}]}
    assert service.ask("/v1/directory", lift, seconds=LONG)[0] == 403
    assert as_operator(service, "bank", "resume", "bank").names("2 operators must approve")
    assert within(LONG, lambda: as_operator(service, "status").names("are stopped: bank"))

    assert service.recover("--approved", planned(service)[1]).ok
    assert channel.pay(one)[0].reason == "bank_stopped" and kept(service) == 1

    service.new_key("next")
    keys = ("--revoke", stolen, "--new-key", service.office / "next.pem")
    change(service, "bank", "resume", "bank", *keys)
    assert service.ask("/v1/controls/stop", {"again": True}, seconds=LONG)[0] == 403
    with Desk(service, site.dir / "clean", caller="next").client(patience=LONG) as clean:
        channel = clean.channel("own")
        assert channel.pay(one)[0].reason is None
        assert as_operator(service, "bank", "stop", "bank").ok
        assert channel.pay(one)[0].reason == "bank_stopped"


def test_a_plan_lifts_no_stop_that_came_after_it_and_a_stop_voids_no_revocation(site):
    service = site.service(**APPROVALS)

    def after_a_stop(name, *words):
        plan = site.dir / name
        assert as_operator(service, *words, "--plan", plan).ok
        approve(service, plan)
        assert service.as_bank("bank", "stop", "--timeout", LONG).ok
        return as_operator(service, *words, "--approved", plan)

    for made in "before-any-stop", "between-two-stops":
        assert after_a_stop(made, "bank", "resume", "bank").names("stopped since this plan")
        assert service.ask("/v1/controls", seconds=LONG)[1]["stopped"]
    service.new_key("next")
    keys = service.office / "banks/bank.pem", service.office / "next.pem"
    assert after_a_stop("rotation", "key", "rotate", *keys).ok
    change(service, "bank", "resume", "bank")
    assert not service.ask("/v1/controls", caller="next", seconds=LONG)[1]["stopped"]


def test_a_stop_spares_open_holds_and_rejects_new_ones_and_returns(site):
    service = site.service()

    def send(path, kind, item):
        (result,) = service.ask(path, {kind: [item]}, seconds=LONG)[1]["results"]
        return result.get("reason") or result["status"]

    def pay(name, **more):
        terms = {"id": name, "from": "A", "to": "B", "amount": 1, "currency": "EUR"}
        return send("/v1/payments", "payments", terms | more)

    hold, first = {"ms": 3_600_000}, {"bank": "bank", "id": "first"}
    assert pay("first", hold=hold) == "held"
    assert service.as_bank("bank", "stop").ok
    assert pay("second", hold=hold) == "bank_stopped"
    assert send("/v1/decisions", "decisions", first | {"confirm": True}) == "settled"
    assert pay("back", returns=first, **{"from": "B", "to": "A"}) == "bank_stopped"
    assert kept(service) == 1


def test_one_operator_cannot_grant_credit_past_the_cap(site):
    service = site.service(**APPROVALS)
    cap = 2 * 10**9 + 50
    change(service, "policy", "--credit-cap", f"EUR={cap}")
    assert service.as_bank("bank", "show").json["credit_caps"] == {"EUR": cap}

    def opens(name, limit):
        terms = ("--bank", "bank", "--currency", "EUR", "--credit-limit", limit)
        return as_operator(service, "open-accounts", name, *terms)

    refused = opens("C", 9 * 10**18)
    assert code(refused) == "account_rejected" and refused.names("over_credit_cap")
    assert opens("C", 50).ok
    assert as_operator(service, "policy", "--credit-cap", "EUR=off").names("must approve")

    service.kill(service.leader())
    rise = ("change-accounts", "C", "--credit-limit", 51)
    assert as_operator(service, *rise).names("over_credit_cap")
    change(service, "policy", "--credit-cap", f"bank:EUR={cap + 1}")
    assert as_operator(service, *rise).ok
    assert opens("D", 1).names("over_credit_cap")


def test_credit_that_is_on_hold_counts_towards_the_cap_until_it_is_freed(site):
    service = add_payee(site.service(), limit=100)
    assert as_operator(service, "policy", "--credit-cap", f"bank:EUR={2 * 10**9 + 100}").ok
    pay(service, [hold("confirmed", 60), hold("refused", 30)])
    assert as_operator(service, "change-accounts", "bank", "--credit-limit", 0).ok

    def has_just(unused):
        rise = "change-accounts", "A", "--credit-limit"
        too_much = as_operator(service, *rise, 10**9 + unused + 1)
        return too_much.names("over_credit_cap") and as_operator(service, *rise, 10**9 + unused).ok

    assert has_just(10)
    service.kill(service.leader())
    assert has_just(10)
    decide(service, ["confirmed"])
    decide(service, ["refused"], confirm=False)
    assert has_just(40)


def test_one_operator_grants_no_credit_where_there_is_no_cap(site):
    service = site.service(**APPROVALS)

    def opens(name, limit):
        terms = ("--bank", "bank", "--currency", "USD", "--credit-limit", limit)
        return as_operator(service, "open-accounts", name, *terms)

    assert opens("C", 9 * 10**18).names("over_credit_cap") and opens("C", 0).ok
    rise = ("change-accounts", "C", "--credit-limit", 1)
    assert as_operator(service, *rise).names("over_credit_cap")
    change(service, "policy", "--credit-cap", f"USD={NO_LIMIT}")
    assert as_operator(service, *rise).ok and opens("D", NO_LIMIT).ok

    change(service, "policy", "--credit-cap", "USD=off")
    assert as_operator(service, "change-accounts", "D", "--credit-limit", 5).ok
    assert opens("C", 0).ok and opens("E", 1).names("over_credit_cap")


def test_one_operator_can_freeze_an_account_but_not_unfreeze_it(site):
    service = site.service(**APPROVALS)

    def frozen():
        return [service.ask(f"/v1/accounts/{id}")[1]["frozen"] for id in "AB"]

    thaw = "change-accounts", "A", "B", "--unfreeze"
    assert as_operator(service, *thaw).ok
    assert as_operator(service, "change-accounts", "A", "--freeze").ok
    assert as_operator(service, *thaw).names("2 operators must approve")
    alone = {"changes": [{"unfreeze": {"account": "A"}}]}
    assert service.ask("/v1/directory", alone, "operator")[0] == 400
    assert frozen() == [True, False]

    # An attempt that was held up undoes no later freeze.
    late = request_of(service, thaw, site.dir / "late.json", APPROVALS)

    def attempt(precondition):
        headers = {"Kedge-Precondition": precondition}
        return service.ask("/v1/directory", late, "operator", headers=headers)

    given = attempt("new")[1]["error"]["precondition"]
    assert as_operator(service, "change-accounts", "B", "--freeze").ok
    assert attempt(given)[0] == 409 and frozen() == [True, True]

    change(service, *thaw)
    assert frozen() == [False, False]
    assert service.recover("--approved", planned(service)[1]).ok
    service.pay(1)
    assert kept(service) == 1


@pytest.mark.parametrize("was_frozen", [True, False])
def test_a_plan_ends_no_freeze_that_came_after_it(site, was_frozen):
    service, plan = site.service(**APPROVALS), site.dir / "plan.json"
    freeze, thaw = ("change-accounts", "A", "--freeze"), ("change-accounts", "A", "--unfreeze")
    if was_frozen:
        service.operate(*freeze)
    service.operate(*thaw, "--plan", plan)
    approve(service, plan)
    service.operate(*freeze)
    late = as_operator(service, *thaw, "--approved", plan)
    assert late.names("frozen since") and service.ask("/v1/accounts/A")[1]["frozen"], late

    request = request_of(service, thaw, plan, APPROVALS)
    service.operate("change-accounts", "B", "--freeze")
    service.operate(*thaw, "--approved", plan)
    assert service.ask("/v1/directory", request, "operator")[0] == 200, "a resend"
    service.operate(*freeze)
    assert service.ask("/v1/directory", request, "operator")[0] == 200, "a late resend"
    assert service.ask("/v1/accounts/A")[1]["frozen"]


def test_one_operator_cannot_change_snapshot_every(site):
    service = site.service(**APPROVALS)
    alone = {"changes": [{"snapshot_every": 1}]}
    status, reply = service.ask("/v1/directory", alone, "operator")
    assert status == 400 and "must approve" in reply["error"]["message"]
    assert directory(service)["snapshot_every"] == 1000

    edit(service, "snapshot_every = 1000", "snapshot_every = 50")
    assert apply(service).names("must approve")
    assert apply(service, "--approved", approved_plan(service)).ok
    assert directory(service)["snapshot_every"] == 50
