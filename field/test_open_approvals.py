"""Changes of the keys that need no approval."""

import pytest
from operators import APPROVALS, change
from rig import THREE, expect, kedge, known_issue


@known_issue("one operator can revoke an auditor's key or a mirror")
@pytest.mark.parametrize("kind", ["key", "mirror"])
def test_one_operator_revokes_no_key(site, kind):
    service = site.service(names=(*THREE, "mirror1"), **APPROVALS)
    change(service, "key", "add", "--auditor", key := service.new_key("auditor"))
    done = kedge(kind, "revoke", key if kind == "key" else "mirror1", "--dir", service.office)
    expect(not done.ok, "a refusal", done)
