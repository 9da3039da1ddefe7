"""What `kedge status`, `kedge apply`, the dashboard and the alerts say of a service that works."""

import json

import pytest

from rigs.descriptions import apply, description
from rigs.disasters import lose_everything
from rigs.guarded import DEFAULTS, recover, start
from rigs.manual import ROOT
from rigs.operators import change, copy_office
from rigs.prometheus import query
from rigs.service import KEEPERS, LONG, THREE, expect, kedge, known_issue, require, within
from rigs.unattended import RECOVER_AFTER, SPARES


def status(service, *flags):
    return kedge("status", "--dir", service.office, *flags).json


@known_issue("the status asks only the replicas that its folder names")
def test_a_recovered_service_is_not_called_down(site):
    service = start(site)
    copy = copy_office(service, "copy")
    lose_everything(service)
    require((done := recover(service)).ok, done)
    require((read := kedge("balance", "B", "--dir", copy, "--timeout", LONG)).ok, read)
    expect((said := kedge("status", "--dir", copy)).ok, "success", said.json.get("verdict"))


@known_issue("a replica that refuses the caller's key counts as silent")
def test_a_revoked_key_is_not_advised_to_recover(site):
    service = start(site)
    service.new_key("next")
    change(service, "key", "rotate", service.office / "operator.pem", service.office / "next.pem")
    require(
        within(LONG, lambda: not any("state" in service.status(it) for it in THREE)), "it is let in"
    )
    service.pay(1)
    verdict = status(service).get("verdict", "")
    is_false = "no replica answered" in verdict or "kedge recover" in verdict
    expect(not is_false, "no word of silence or of a recovery", verdict)


@known_issue("a bank's status does not count the nodes that share a machine", always=False)
def test_a_bank_is_told_of_no_more_failures_survived_than_an_operator(site):
    service = site.machines(site.dir / "office", [*THREE, *KEEPERS[:3]])
    lines = ['banks = ["bank"]', "own_keepers = true"]
    lines += [f"{key} = {value}" for key, value in DEFAULTS.items()]
    for name, host in zip(service.names, (2, 3, 4, 9, 9, 9), strict=True):
        address = f"127.0.0.{host}:{service.ports[name]}"
        lines += [f"[[{service.role(name)}s]]", f'name = "{name}"']
        lines += [f'url = "https://{address}"', f'listen = "{address}"']
    description(service).write_text("\n".join(lines))
    require(
        (made := kedge("init", "--config", description(service), "--dir", service.office)).ok, made
    )
    service._has_started = lambda _: True  # The rig would look at 127.0.0.1.
    service.start()

    def survived(*flags):
        def all_work():
            said = status(service, *flags)
            return said.get("verdict", "").count("3 of 3") >= 2 and said

        require(said := within(LONG, all_work), "not every node works")
        return said.get("failures_survived") or 0

    expect((banks := survived("--as", "bank")) <= (real := survived()), f"at most {real}", banks)


@known_issue("the dashboard counts spares as replicas, and no keepers")
@pytest.mark.parametrize(("spares", "down"), [(SPARES, ()), ((), KEEPERS[3:])])
def test_the_dashboard_claims_no_more_failures_survived_than_the_status(site, spares, down):
    service = start(site, [*THREE, *spares, *KEEPERS])
    for name in down:
        service.kill(name)
    survived = 0 if down else 1
    require(within(LONG, lambda: status(service).get("failures_survived") == survived), "unwell")
    panels = json.loads((ROOT / "deploy/dashboard.json").read_text())["panels"]
    (panel,) = (it for it in panels if "failures survived" in it["title"].lower())

    def shown():
        return float(query(service, panel["targets"][0]["expr"]).split()[-1])

    # A replica that stalls for a moment lowers the figure.
    expect(not within(5, lambda: shown() > survived), f"at most {survived}", shown())


@known_issue("the alarm for a want of spares has no alert of its own")
def test_a_missing_spare_is_not_alerted_as_a_nodes_fault(site):
    service = start(site, [*THREE, *SPARES, *KEEPERS], recover_after=RECOVER_AFTER)
    service.kill("spare3")
    warning = "could not recover by itself"
    require(within(LONG, lambda: warning in status(service)["verdict"]), "it is not missed")

    def blames_a_node():
        firing = query(service, 'ALERTS{alertstate="firing"}', ROOT / "deploy/alerts.yml")
        return "KedgeReplicaFoundAFault" in firing

    expect(not within(10, blames_a_node), "no alert of a fault in a node", service.alarms())


@known_issue("`apply` does not compare the archive")
def test_apply_does_not_pass_over_an_archive_that_no_node_has(site):
    service, store = start(site), site.dir / "store"
    file = description(service)
    file.write_text(f'archive = "{store}"\n{file.read_text()}')
    said = apply(service).text.replace(str(site.dir), "")
    is_heeded = "archive" in said or within(5, lambda: any(store.glob("*")))
    expect(is_heeded, "an archive, or a word that no node has one", said)
