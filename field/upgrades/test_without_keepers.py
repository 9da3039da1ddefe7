"""This release serves no identity without keepers. It changes nothing, and says what to do."""

import shutil
from hashlib import sha256

import pytest

from rigs.disasters import expect_nothing_lost, lose_everything
from rigs.imports import import_from, importer
from rigs.operators import await_archive, code
from rigs.releases import ReleasedBank, released_service
from rigs.service import KEEPERS, LONG, THREE, expect, kedge, release, require, within

NEW = KEEPERS[:3]


def contents(*folders):
    files = (path for folder in folders for path in folder.rglob("*") if path.is_file())
    return {str(path): sha256(path.read_bytes()).hexdigest() for path in files}


def is_refusing(service, name):
    said = service.status(name).get("message") or service.log(name)
    return "has no keepers" in said and "0.5.0" in said and "--without-keepers" in said


def add_keepers(service):
    with release("0.5.0"):
        service.prepare(*NEW)
        service.start(*NEW)
        service.operate("keeper", "add", *NEW, "--timeout", LONG)


@pytest.mark.parametrize("ended_by", ["stop", "kill"])
def test_it_is_refused_with_nothing_changed_and_then_follows_the_changelog(site, ended_by):
    (archive := site.dir / "archive").mkdir()
    nodes = (*THREE, "spare1")
    service = released_service(site, "0.5.0", names=nodes, archive=archive)
    service.pay(700)
    await_archive(service)
    getattr(service, ended_by)()
    before = contents(*map(service.node, nodes))

    service.start()
    for name in nodes:
        expect(within(LONG, lambda it=name: is_refusing(service, it)), "advice", service.log(name))
    expect(not service.try_to_pay(seconds=1), "no payment", "one")
    status = kedge("status", "--dir", service.office)
    expect(status.names("0.5.0"), "the status to say what to do", status.text)
    refused = service.recover()
    is_advised = code(refused) == "too_few_keepers" and refused.names("--without-keepers")
    expect(is_advised, "no recovery without keepers", refused)
    service.stop()
    changed = contents(*map(service.node, nodes)).items() ^ before.items()
    expect(not changed, "no change on any disk", sorted({path for path, _ in changed}))

    with release("0.5.0"):
        service.start()
    bank = ReleasedBank(site, service, "0.5.0")
    bank.pays_on()
    add_keepers(service)
    for name in ("spare1", *THREE, *NEW):
        service.stop(name)
        service.start(name)
        require(within(LONG, lambda it=name: service.is_current(it)), service.status(name))
        bank.pays_on()
    expect(service.recover().json.get("following") == "keepers", "banks to follow", "a halt")
    bank.pays_on()
    service.paid += bank.stop()
    lose_everything(service)
    expect_nothing_lost(service, service.recover())


def test_a_replica_that_missed_the_adding_of_keepers_catches_up(site):
    service = released_service(site, "0.5.0")
    service.stop("replica3")
    add_keepers(service)
    service.pay(10)
    service.stop("replica1", "replica2", *NEW)
    service.start()
    expect(service.opens(), "every node to open", service.status("replica3"))


def test_images_from_before_the_keepers_take_no_payment(site):
    service = released_service(site, "0.5.0")
    service.stop()
    for name in THREE:
        shutil.copytree(service.node(name), site.dir / "images" / name)
    with release("0.5.0"):
        service.start()
    add_keepers(service)
    service.pay(10)
    service.kill(*THREE)
    for name in THREE:
        shutil.rmtree(service.node(name))
        shutil.copytree(site.dir / "images" / name, service.node(name))
    service.start(*THREE)
    require(within(LONG, lambda: all(is_refusing(service, it) for it in THREE)), "no refusal")
    expect(not service.try_to_pay(seconds=1), "no payment", "one")
    expect_nothing_lost(service, service.recover())


def test_no_service_is_made_or_imported_without_keepers(site):
    (file := site.dir / "cluster.toml").write_text(
        'without_keepers = true\n[[replicas]]\nname = "one"\nurl = "https://127.0.0.1:1"\n'
    )
    for words in (
        ("init", "--config", file, "--dir", site.dir / "office"),
        ("cluster", "up", "--dir", site.dir / "office", "--replicas", 1, "--keepers", 0),
    ):
        refused = kedge(*words)
        expect(code(refused) == "bad_settings" and refused.names("keepers"), "a refusal", refused)
        assert not list(site.dir.glob("office/*.key"))

    require(kedge("synth", "--dir", site.dir / "history", "--size", "1MB").ok, "synth")
    service = importer(site, site.dir / "history/data")
    operator = service.office / "operator.toml"
    operator.write_text(operator.read_text().replace("[[keepers]]", "[[removed]]"))
    refused = import_from(service, site.dir / "history/service.pem")
    expect(code(refused) == "too_few_keepers", "a refusal", refused)
