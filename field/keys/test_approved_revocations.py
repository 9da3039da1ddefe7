"""Where approvals are required, every revocation needs them."""

import pytest

from rigs.operators import APPROVALS, approve, change
from rigs.service import LONG, THREE, expect, kedge, known_issue, require


@pytest.mark.parametrize("kind", ["key", "mirror"])
def test_one_operator_revokes_no_key(site, kind):
    service = site.service(names=(*THREE, "mirror1"), **APPROVALS)
    change(service, "key", "add", "--auditor", key := service.new_key("auditor"))
    done = kedge(kind, "revoke", key if kind == "key" else "mirror1", "--dir", service.office)
    expect(not done.ok, "a refusal", done)


@known_issue("one operator can add force to an approved removal")
def test_one_operator_forces_no_removal(site):
    names = {**dict.fromkeys(THREE, "north"), "spare1": "south", "spare2": "west"}
    service, plan = site.service(names=names, sites_needed=2, **APPROVALS), site.dir / "plan.json"
    service.operate("spare", "remove", "spare1", "--plan", plan)
    approve(service, plan)
    service.kill("spare2")
    words = "spare", "remove", "spare1", "--approved", plan, "--dir", service.office
    require((refusal := kedge(*words, "--timeout", LONG)).names("payments would stop"), refusal)
    forced = kedge(*words, "--force", "--timeout", 10)
    expect(forced.names("not_approved"), "not_approved", forced)
