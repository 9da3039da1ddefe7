"""Where approvals are required, every revocation needs them."""

from contextlib import nullcontext

import pytest

from rigs.operators import APPROVALS, approve, change, directory, request_of
from rigs.outages import lose, replicas
from rigs.service import LONG, THREE, expect, kedge, known_issue, release, require
from rigs.upgrading import restart_in_this_release

FORCE = {"Kedge-Force": "true"}


@pytest.mark.parametrize("kind", ["key", "mirror"])
def test_one_operator_revokes_no_key(site, kind):
    service = site.service(names=(*THREE, "mirror1"), **APPROVALS)
    change(service, "key", "add", "--auditor", key := service.new_key("auditor"))
    done = kedge(kind, "revoke", key if kind == "key" else "mirror1", "--dir", service.office)
    expect(not done.ok, "a refusal", done)


def test_one_operator_forces_no_removal(site):
    service, plan = site.service(names=replicas(5), **APPROVALS), site.dir / "plan.json"
    request = request_of(service, ("replica", "remove", "replica4"), plan, APPROVALS)
    lose(service, "replica5")
    words = "replica", "remove", "replica4", "--approved", plan, "--dir", service.office
    require((refusal := kedge(*words, "--timeout", LONG)).names("--force"), refusal)
    forced = kedge(*words, "--force", "--timeout", 10)
    expect(forced.names("not_approved"), "not_approved", forced)
    answer = service.ask("/v1/directory", request, "operator", LONG, FORCE)
    expect("only if its plan says so" in str(answer), "the service's own refusal", answer)
    service.pay(1)


def test_a_resend_adds_no_force_to_an_approved_removal(site):
    service, plan = site.service(names=replicas(4), **APPROVALS), site.dir / "plan.json"
    words = "replica", "remove", "replica4"
    request = request_of(service, words, plan, APPROVALS)
    for headers in {}, FORCE:
        answer = service.ask("/v1/directory", request, "operator", LONG, headers)
        require(answer[0] == 200, answer)
    expect("forced_out" not in directory(service), "no force", directory(service))
    service.operate(*words, "--force", "--plan", plan, "--timeout", LONG)
    assert kedge("approve", plan, "--show").names("by FORCE")
    approve(service, plan)
    service.operate(*words, "--force", "--approved", plan, "--timeout", LONG)
    assert directory(service)["forced_out"] == ["replica4"]


OUTLASTS_THE_UPGRADE = known_issue("a plan outlasts an earlier release's unapproved changes")


@pytest.mark.parametrize("is_upgraded", [False, pytest.param(True, marks=OUTLASTS_THE_UPGRADE)])
def test_a_plan_from_before_approvals_lists_no_revoked_key_again(site, is_upgraded):
    with release("0.5.0") if is_upgraded else nullcontext():
        service, plan = site.service(operators=3), site.dir / "plan.json"
        add = "key", "add", "--auditor", (key := service.new_key("auditor"))
        service.operate(*add, "--plan", plan)
        approve(service, plan)
        service.operate(*add)
        service.operate("key", "revoke", key)
        service.operate("key", "require", 2)
    if is_upgraded:
        restart_in_this_release(service)
    late = kedge(*add, "--approved", plan, "--dir", service.office, "--timeout", LONG)
    expect(late.names("not_approved"), "not_approved", late)
