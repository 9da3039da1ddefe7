"""Known issues: a drill is not kept apart from the real service."""

from operators import APPROVALS, CLEAN, settle
from outages import WATCH, repeat_until_done
from rig import THREE, expect, kedge, known_issue, within


def begin_drill(service):
    """Gives the flags with which a command calls the drill."""
    service.pay(50)
    settle(service)
    repeat_until_done(service.recover, "--drill")
    urls = ",".join(f"https://127.0.0.1:{port}" for port in service.ports_of(*CLEAN))
    return "--identity", service.office / "drill.pem", "--url", urls


def reads_payments(service, caller, on_drill):
    key = service.office / caller
    files = "--cert", f"{key}.pem", "--key", f"{key}.key", "--state", f"{key}.state"
    read = kedge("transactions", *on_drill, *files, "--timeout", 5)
    return any(one.get("kind") == "payment" for one in read.json.get("transactions", []))


@known_issue("a drill goes on serving the real ledger to a key that is revoked meanwhile")
def test_a_drill_refuses_a_key_that_the_service_has_revoked(site):
    service = site.service(names=THREE + CLEAN)
    service.new_key("reader")
    service.operate("key", "add", "--auditor", service.office / "reader.pem")
    on_drill = begin_drill(service)
    service.operate("key", "revoke", service.office / "reader.pem")
    is_refused = within(WATCH, lambda: not reads_payments(service, "reader", on_drill))
    expect(is_refused, "the revoked key to be refused", "the real payments")


@known_issue("on a drill, one operator alone can let an outsider read the real ledger")
def test_a_drill_needs_approvals_to_admit_a_reader(site):
    service = site.service(names=THREE + CLEAN, **APPROVALS)
    service.new_key("outsider")
    on_drill = begin_drill(service)
    kedge(
        "key",
        "add",
        "--auditor",
        service.office / "outsider.pem",
        "--dir",
        service.office,
        *on_drill,
    )
    expect(not reads_payments(service, "outsider", on_drill), "a refusal", "the real payments")


@known_issue("a change that is practised on a drill edits the real `operator.toml`")
def test_a_change_on_a_drill_leaves_the_operators_files_alone(site):
    service = site.service(names=THREE + CLEAN)
    on_drill = begin_drill(service)
    files = (service.office.with_suffix(".toml"), service.office / "operator.toml")
    before = {path: path.read_text() for path in files}
    kedge("replica", "remove", CLEAN[2], "--dir", service.office, *on_drill)
    changed = [path.name for path in files if path.read_text() != before[path]]
    expect(not changed, "the real service's files to stay as they were", f"changes in {changed}")
