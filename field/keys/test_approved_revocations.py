"""Where approvals are required, every revocation needs them."""

import pytest

from rigs.operators import APPROVALS, change
from rigs.service import THREE, expect, kedge


@pytest.mark.parametrize("kind", ["key", "mirror"])
def test_one_operator_revokes_no_key(site, kind):
    service = site.service(names=(*THREE, "mirror1"), **APPROVALS)
    change(service, "key", "add", "--auditor", key := service.new_key("auditor"))
    done = kedge(kind, "revoke", key if kind == "key" else "mirror1", "--dir", service.office)
    expect(not done.ok, "a refusal", done)
