"""Where everyone must sign, the operators' commands and both clients do, and the service runs."""

from kedge import AccountChange, NewAccount, Payment
from rigs.bank_programs import Desk
from rigs.disasters import approval_of
from rigs.operators import APPROVALS, change, directory
from rigs.service import LONG, THREE, UNSIGNED, kedge, require, within


def test_every_account_and_change_is_signed_through_a_removal_and_a_recovery(site):
    service = site.service(names=[*THREE, "replica4"], snapshot_every=20, **APPROVALS)
    since = directory(service)["as_of"] + 1
    for path, body, caller in [
        ("/v1/account-changes", {"changes": [{"id": "A", "frozen": True}]}, "operator"),
        ("/v1/directory", {"changes": [{"stop": {"bank": "bank"}}]}, "operator"),
        ("/v1/controls/stop", {"unread": True}, "banks/bank"),
    ]:
        status, reply = service.ask(path, body, caller, headers=UNSIGNED)
        assert (status, reply["error"]["code"]) == (403, "signature_required"), path

    office, desk = Desk(service, site.dir / "own", caller="operator"), Desk(service, site.dir / "b")
    with office.client() as operator, desk.client() as bank:
        opened = operator.open_accounts([NewAccount(id, "bank", "EUR", 10**9) for id in "AC"])
        assert [each["status"] for each in opened] == ["exists", "opened"]
        for status in "changed", "unchanged":
            assert operator.change_accounts([AccountChange("C", 300, True)])[0]["status"] == status
        bank.stop_payments()
        change(service, "bank", "resume", "bank")
        change(service, "change-accounts", "C", "--unfreeze")
        assert all(each.settled for each in bank.pay([Payment("C", "B", 1, "EUR")] * 30))
    change(service, "replica", "remove", "replica4", "--force", "--timeout", LONG)
    service.kill("replica4")
    service.names.remove("replica4")

    def ledger():
        page = service.ask(f"/v1/transactions?from={since}&limit=1000", caller="operator")[1]
        return page.get("transactions", [])

    require(within(LONG, lambda: any(it["kind"] == "vouching" for it in ledger())), "no evidence")
    assert directory(service)["forced_out"] == ["replica4"]
    asked = [it for it in ledger() if "by" in it or it["kind"] == "account"]
    assert len(asked) > 10 and all(it["signed_by"] == it.get("by", it["signed_by"]) for it in asked)

    assert (recovered := service.recover(*approval_of(service))).ok, recovered
    assert desk.run("bank", "stop").ok
    assert list(directory(service)["stopped_banks"]) == ["bank"]
    service.stop()
    audit = kedge("audit", "--data", service.data("replica1"), "--identity", service.identity)
    assert audit.ok and audit.json["orders"] >= 10, audit
