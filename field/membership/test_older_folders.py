"""The operator's folder has missed a change, or a command that was writing it was killed."""

import shutil
import subprocess
import tomllib

from rigs.descriptions import apply, description, listed
from rigs.operators import APPROVALS, CLEAN, add_clean_machines, await_archive, change, copy_office
from rigs.service import LONG, expect, free_port, kedge, program, release, require
from rigs.upgrading import upgrade


def test_adding_a_node_again_from_an_older_folder_does_not_move_it_back(site):
    service = site.service(names={"replica1": "north", "spare1": "north", "mirror1": "north"})
    older = copy_office(service, "older")
    service.operate("policy", "--site", "spare1=south", "--site", "mirror1=south")
    for words in ("spare", "add", "spare1"), ("mirror", "admit", "mirror1"):
        assert kedge(*words, "--dir", older, "--timeout", LONG).ok
    sites = service.ask("/v1/directory", caller="operator")[1]["sites"]
    expect(sites["spare1"] == sites["mirror1"] == "south", "both where they moved to", sites)


def test_a_killed_init_can_be_repeated(site):
    service = site.machines(site.dir / "office", ["replica1"])
    service.init()
    described = site.dir / "more.toml"
    table = '[[spares]]\nname = "{}"\nurl = "https://127.0.0.1:{}"\n'
    described.write_text("".join(table.format(name, free_port()) for name in CLEAN))
    for file in "node.key", "node.pem", "node.toml", "service.pem":
        office = shutil.copytree(service.office, site.dir / f"killed-at-{file}")
        folders = {name: office / "nodes" / name for name in CLEAN}
        words = "init", "--add", "--config", described, "--dir", office
        with subprocess.Popen([program(), *words], stdout=subprocess.DEVNULL) as first:
            while first.poll() is None and not any((it / file).exists() for it in folders.values()):
                pass
            first.kill()
        repeat = kedge(*words)
        expect(repeat.ok or repeat.names("prepared already"), "the job finished", repeat)
        spares = tomllib.loads((office / "operator.toml").read_text()).get("spares", [])
        expect({it["name"] for it in spares} == set(CLEAN), "all in operator.toml", spares)
        for folder in folders.values():
            assert (folder / "service.pem").exists() and not (folder / "unfinished").exists()


def test_new_machines_do_not_let_a_revoked_operator_end_a_drill(site):
    (site.dir / "store").mkdir()
    service = site.service(names=["replica1"], archive=site.dir / "store", **APPROVALS)
    revoked = service.office / "operators/operator3"
    change(service, "key", "rotate", f"{revoked}.pem", service.new_key("next"))
    service.pay(1)
    await_archive(service)
    add_clean_machines(service, CLEAN[:1])
    require((drill := service.recover("--drill", "--onto", CLEAN[0])).ok, drill)
    his = copy_office(service, "his")
    for kind in "pem", "key":
        shutil.copy(f"{revoked}.{kind}", his / f"operator.{kind}")
    ended = kedge("recover", "--config", his / "operator.toml", "--end-drill").json.get("ended")
    expect(not ended, "the drill to go on", ended)
    assert service.recover("--end-drill").json["ended"]


def test_a_folder_whose_name_is_not_utf_8_is_prepared(site):
    site.machines(site.dir / "office", ["replica1"]).init()
    odd = site.dir / "\udcff"
    made = kedge("init", "--config", site.dir / "office.toml", "--dir", odd)
    expect(made.ok and kedge("key", "new", odd / "bank").ok, "no crash", made)


def test_a_first_cap_in_the_file_takes_no_other_off(site):
    service = site.service(names=["replica1"])
    older = description(service).read_text()
    service.operate("policy", "--credit-cap", "EUR=5")
    description(service).write_text(older)
    service.operate("policy", "--credit-cap", "USD=5")
    applied = apply(service)
    expect(applied.json.get("applied") == [], "both caps to stay", applied)


def test_commands_that_run_at_once_lose_no_update_of_the_files(site):
    service = site.machines(site.dir / "office", ["replica1"])
    service.init(banks=["bank"])
    names, commands = {f"spare{number}" for number in range(12)}, []
    for name in names:
        table = f'[[spares]]\nname = "{name}"\nurl = "https://127.0.0.1:{free_port()}"\n'
        (file := site.dir / f"{name}.toml").write_text(table)
        commands.append([program(), "init", "--config", file, "--dir", service.office, "--add"])
    running = [subprocess.Popen(command, stdout=subprocess.DEVNULL) for command in commands]
    assert {command.wait(LONG) for command in running} == {0}
    filed = tomllib.loads((service.office / "operator.toml").read_text())["spares"]
    expect({spare["name"] for spare in filed} == names, "every spare", filed)


def test_admitting_all_takes_back_no_mirror_that_0_4_0_has_revoked(site):
    with release("0.4.0"):
        service = site.service(names=("replica1", "mirror1", "mirror2"), operators=2)
        older = copy_office(service, "older")
        service.operate("mirror", "revoke", "mirror1")
    upgrade(service)
    refused = kedge("mirror", "admit", "--all", "--dir", older, "--timeout", LONG)
    expect(not refused.ok and refused.names("once revoked: mirror1."), "a refusal", refused)
    service.operate("mirror", "admit", "--all")
    assert listed(service, "mirror") == {"mirror2"}
