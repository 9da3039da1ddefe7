"""A revocation covers all that it names, and no older file takes it back."""

import pytest

from rigs.operators import APPROVALS, approve, change, code, copy_office, put_office_back
from rigs.service import LONG, THREE, expect, kedge


def listing(service):
    return service.ask("/v1/directory", caller="operator")[1]


def mirrors(service):
    return {mirror["name"] for mirror in listing(service)["mirrors"]}


def bundle(service, *names):
    file = service.office / "bundle.pem"
    file.write_text("".join((service.office / f"{name}.pem").read_text() for name in names))
    return file


def run(service, *words):
    return kedge(*words, "--dir", service.office, "--timeout", LONG)


@pytest.mark.parametrize("command", ["revoke", "rotate"])
def test_every_key_in_a_file_is_revoked(site, command):
    service = site.service(names=THREE[:1])
    second, _, new = map(service.new_key, ("second", "issuer", "new"))
    service.operate("key", "add", "--bank", "bank", second)
    stolen = bundle(service, "banks/bank", "issuer", "second", "banks/bank")
    successors = [new] if command == "rotate" else []
    service.operate("key", command, stolen, *successors)
    left = listing(service)["banks"].get("bank", [])
    expect(left == successors, "neither old key", left)


def test_a_file_that_cannot_be_revoked_whole_changes_no_key(site):
    service = site.service(names=THREE[:1])
    auditor, new = map(service.new_key, ("auditor", "new"))
    service.operate("key", "add", "--auditor", auditor)
    before, mixed = listing(service)["banks"], bundle(service, "banks/bank", "auditor")
    rotation = run(service, "key", "rotate", mixed, new)
    expect(rotation.names("several holders"), "a refusal", rotation)
    mixed.write_text(mixed.read_text()[:-100])
    revocation = run(service, "key", "revoke", mixed)
    expect(revocation.names("cut short"), "a refusal", revocation)
    assert listing(service)["banks"] == before and listing(service)["auditors"] == [auditor]


@pytest.mark.parametrize("which", ["mirror1", "--all"])
@pytest.mark.parametrize("approvals", [{}, APPROVALS], ids=["alone", "approved"])
def test_a_mirrors_revocation_that_never_reached_the_folder_can_be_repeated(site, approvals, which):
    service = site.service(names=("replica1", "mirror1"), **approvals)
    words, plan = ("mirror", "revoke", which), site.dir / "plan.json"
    if approvals:
        service.operate(*words, "--plan", plan)
        approve(service, plan)
        words += ("--approved", plan)
    before = copy_office(service, "before")
    service.operate(*words)
    settings = service.office / "operator.toml"
    unbroken = settings.read_text()
    put_office_back(service, before)
    repeat = run(service, *words)
    expect(repeat.ok, "the repeat to finish the job", repeat)
    assert settings.read_text() == unbroken and not mirrors(service)


def test_admitting_all_from_an_older_folder_leaves_a_revoked_mirror_out(site):
    service = site.service(names=("replica1", "mirror1"), **APPROVALS)
    before = copy_office(service, "before")
    change(service, "mirror", "revoke", "mirror1")
    put_office_back(service, before)
    service.prepare("mirror2")
    change(service, "mirror", "admit", "--all")
    expect(mirrors(service) == {"mirror2"}, "only the new mirror", mirrors(service))
    change(service, "mirror", "admit", "mirror1")
    assert mirrors(service) == {"mirror1", "mirror2"}


@pytest.mark.parametrize("name", ["miror1", "replica1"])
def test_a_name_that_is_no_mirrors_never_passes_for_a_revocation(site, name):
    service = site.service(names=("replica1", "mirror1"))
    for _ in range(2):
        assert code(run(service, "mirror", "revoke", name)) == "not_found"
