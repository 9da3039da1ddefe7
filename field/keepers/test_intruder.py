"""With every replica's machine and one operator's key, an intruder gets nothing past the keepers.

He runs the unchanged program here. `scenarios/doctored/keepers.rs` has one who changes it.
"""

import shutil

from rigs.bank_programs import PAY, Desk
from rigs.disasters import approval_of, expect_nothing_lost, kept_service, lose_everything
from rigs.keepers import counts
from rigs.keys import use_key
from rigs.operators import APPROVALS, approve, await_archive, code, directory, settle
from rigs.service import KEEPERS, THREE, empty, kedge, require


def test_one_operator_neither_recovers_nor_changes_the_keepers(site):
    service, plan = kept_service(site, **APPROVALS), site.dir / "plan.json"
    assert kedge("keeper", "remove", "keeper5", "--dir", service.office).names("must approve")
    service.pay(10)
    # Machines that have never served would take one operator for enough.
    lose_everything(service)
    require(service.recover("--dry-run", "--plan", plan).ok, "no plan")
    approve(service, plan, by=["operator2"])
    assert code(service.recover()) == code(service.recover("--approved", plan)) == "not_approved"
    approve(service, plan, by=["operator3"])
    expect_nothing_lost(service, service.recover("--approved", plan))


def test_his_successor_takes_along_no_bank_and_no_keeper_and_blocks_no_recovery(isolated_site):
    site = isolated_site
    (archive := site.dir / "store").mkdir()
    service = kept_service(site, archive=archive, **APPROVALS)
    service.pay(10)
    desk = Desk(service, site.dir / "desk")
    service.kill(*THREE)
    copy = shutil.copytree(
        service.office, site.dir / "his", ignore=shutil.ignore_patterns("keeper?")
    )
    his = site.machines(copy, THREE)
    his.ports, his.requests = service.ports, 100
    his.new_key("root")
    use_key(his, copy / "root")
    for name in THREE:
        shutil.copy(copy / "root.pem", his.node(name) / "operator.pem")
    his.start(flags=["--hold"])
    assert code(his.recover()) == code(his.recover("--without-keepers")) == "not_admitted"

    site.network.block(service.ports_of(*KEEPERS))
    his.add_empty_keepers()
    require((taken := his.recover("--without-keepers")).ok, taken)
    site.network.heal()
    his.pay(5)
    await_archive(his)
    assert not desk.run(*PAY, timeout=3).ok
    assert desk.identity.read_text() == service.identity.read_text()
    assert his.balance() == 15

    his.kill()
    lose_everything(service)
    expect_nothing_lost(service, service.recover(*approval_of(service)))
    assert [one["name"] for one in directory(service)["keepers"]] == list(KEEPERS)


def test_his_import_of_the_ledger_takes_along_no_bank_and_no_keeper(site):
    """An import replaces the operators, and asks none of them."""
    service = kept_service(site, **APPROVALS)
    service.pay(10)
    settle(service)
    desk = Desk(service, site.dir / "desk")
    service.stop(*THREE)
    his = site.machines(site.dir / "his", THREE)
    his.ports, his.requests = {name: service.ports[name] for name in THREE}, 100
    his.init(banks=["bank"])
    for name in his.keepers:
        empty(his.data(name))
    his.start(flags=["--hold", "--from", service.data("replica1")])
    taken = his.recover("--import", site.dir / "his.toml", "--identity", service.identity)
    require(taken.ok, taken)
    his.pay(5)
    assert not desk.run(*PAY, timeout=3).ok
    assert desk.identity.read_text() == service.identity.read_text()
    assert all(counts(service, name) for name in KEEPERS)

    his.kill()
    lose_everything(service)
    expect_nothing_lost(service, service.recover(*approval_of(service)))
