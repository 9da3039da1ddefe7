"""The Python client signs every change of the directory as the service reads it."""

from kedge import Refused
from rigs.bank_programs import Desk
from rigs.clocks import stamp
from rigs.service import expect

KEY = "ab" * 32
NODE = {"name": "nöde", "url": "https://127.0.0.1:1", "key": KEY}
APPROVAL = {
    "statement": {"identity": KEY, "version": 300, "plan": KEY},
    "signatures": [{"key": "30" * 44, "signature": "01" * 64}],
}
# Each request ends with this, so it is refused once its signature has been found sound.
IMPOSSIBLE = {"stop": {"bank": "nobody"}}
CHANGES = [
    {"add_bank": {"name": "b" * 64, "key": KEY}},
    *({kind: {"key": KEY}} for kind in ("revoke_key", "add_operator", "add_auditor")),
    *({f"add_{role}": NODE} for role in ("replica", "spare", "keeper", "mirror")),
    *({f"remove_{role}": {"name": "x"}} for role in ("replica", "spare", "keeper", "mirror")),
    *({kind: 300} for kind in ("snapshot_every", "operators_needed", "sites_needed")),
    *({kind: it} for kind in ("forget_ids_after", "recover_after_ms") for it in (None, 1000)),
    *({"banks_follow": it} for it in ("lossless", "approved")),
    *({"require_signatures": it} for it in ("all", "operators", {"bank": "bank"})),
    *({kind: {"bank": "bank"}} for kind in ("stop", "lift_stop", "allow_unsigned")),
    {"lift_stop": {"bank": "bank", "version": 200}},
    {"approved": APPROVAL},
    {"site": {"name": "replica1", "site": "north"}},
    {"credit_cap": {"currency": "EUR", "amount": None}},
    {"credit_cap": {"bank": "bank", "currency": "EUR", "amount": 2**62}},
    {"release_holds": {"epoch": 129}},
    {"unfreeze": {"account": "A"}},
    {"unfreeze": {"account": "A", "as_of": 1000}},
    {"day_ends": {"minute": 1080, "zone": "UTC", "posix": "UTC0"}},
    {"postpone_day": {"date": stamp()[:10], "until": stamp(86_400)}},
    {"close_day": {"date": stamp()[:10]}},
]


def test_each_kind_of_change_is_signed(site, service):
    with Desk(service, site.dir / "desk", caller="operator").client() as operator:
        for change in CHANGES:
            try:
                said = operator.call("/v1/directory", {"changes": [change, IMPOSSIBLE]}).status
            except Refused as refusal:
                said = refusal.code
            expect(said == "change_refused", f"a verdict on {change}", said)
        operator.call("/v1/directory", {"changes": [{"add_auditor": {"key": KEY}}]})
        assert operator.call("/v1/directory").json()["auditors"] == [KEY]
