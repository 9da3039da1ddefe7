"""A keeper's host makes its own key, and needs no credentials of the operator's."""

import shutil
import subprocess

import pytest

from rigs.descriptions import description
from rigs.operators import code
from rigs.service import KEEPERS, LONG, THREE, empty, expect, kedge, require, within

HOSTED = KEEPERS[:3]


def make_key(site, name, kind=None):
    """As its host would. Gives the certificate."""
    stem = site.dir / name
    if kind:
        files = ["-keyout", f"{stem}.key", "-out", f"{stem}.pem", "-subj", f"/CN={name}"]
        subprocess.run(["openssl", "req", "-x509", "-nodes", "-newkey", kind, *files], check=True)
    else:
        require(kedge("key", "new", stem).ok, "no key was made")
    return stem.with_suffix(".pem")


def init(site, *tables, top="", flags=()):
    """Each table is a role, a name, a host and perhaps one more line."""
    lines = [top]
    for port, (role, name, host, *more) in enumerate(tables, 7400):
        lines += [f"[[{role}s]]", f'name = "{name}"', f'url = "https://{host}:{port}"', *more]
    (site.dir / "cluster.toml").write_text("\n".join(lines))
    return kedge(
        "init", "--config", site.dir / "cluster.toml", "--dir", site.dir / "office", *flags
    )


def hosted_service(site, **settings):
    service = site.machines(site.dir / "office", (*THREE, *HOSTED))
    kinds = zip(HOSTED, (None, "rsa:2048", "ed25519"), strict=True)
    service.certificates = {name: make_key(site, name, kind) for name, kind in kinds}
    service.init(banks=["bank"], snapshot_every=250, **settings)
    return service


def test_keepers_with_their_hosts_keys_and_no_archive_raise_no_alarm_and_save_all(site):
    def has_history(name):
        return service.status(name).get("history_complete")

    service = hosted_service(site, archive=site.dir / "archive", disk_budget="1GB")
    for name in HOSTED:
        handed = [file for file in service.node(name).rglob("*") if file.is_file()]
        secrets = [file for file in handed if b"PRIVATE KEY" in file.read_bytes()]
        expect(not secrets, "a folder with no key", secrets)
        settings = (service.node(name) / "node.toml").read_text()
        expect("archive" not in settings, "no use of the operator's archive", settings)
        shutil.copy(site.dir / f"{name}.key", service.node(name) / "node.key")
    site.open(service)
    service.pay(1000)
    require(within(LONG, service.is_archived), "nothing is archived")
    service.stop(*HOSTED)
    service.start(*HOSTED)
    require(service.opens(), "the keepers did not return")
    require(within(LONG, lambda: all(map(has_history, HOSTED))), "they lack history")
    alarms = [alarm for name in HOSTED for alarm in service.status(name).get("alarms", [])]
    expect(not alarms, "no alarm", alarms)

    service.kill(*THREE)
    for folder in (*map(service.data, THREE), site.dir / "archive"):
        empty(folder)
    service.start(*THREE)
    recovered = service.recover()
    expect(recovered.ok, "a recovery", recovered)
    expect(service.payments_from(1) == (1000, 200), "every payment", service.payments_from(1))


def test_a_keeper_whose_host_makes_its_key_joins_a_running_service(site):
    service = site.service(archive=site.dir / "archive", snapshot_every=250)
    service.pay(600)
    service.certificates = {"keeper4": make_key(site, "keeper4")}
    service.prepare("keeper4")
    shutil.copy(site.dir / "keeper4.key", service.node("keeper4") / "node.key")
    service.start("keeper4")
    added = kedge("keeper", "add", "keeper4", "--dir", service.office, "--timeout", LONG)
    expect(added.ok, f"a keeper more, by {description(service)}", added)
    alarms = service.status("keeper4").get("alarms")
    expect(not alarms, "no alarm", alarms)


@pytest.mark.parametrize("third", ["k1.pem", "k3.key", "missing.pem"])
def test_a_certificate_that_cannot_be_a_keepers_stops_init_before_it_writes(site, third):
    for name in "k1", "k2", "k3":
        make_key(site, name)
    files = enumerate(("k1.pem", "k2.pem", third), 1)
    keepers = [("keeper", f"k{n}", f"k{n}.example", f'certificate = "{it}"') for n, it in files]
    refused = init(site, ("replica", "r1", "r1.example"), *keepers)
    expect(not refused.ok and refused.names(third), "a refusal that names the file", refused)
    expect(not (site.dir / "office").exists(), "no folder", "one")


def test_keepers_on_the_replicas_machines_need_the_operators_word(site):
    roles = "replica", "keeper"
    tables = [(role, f"{role}{n}", f"m{n}.example") for role in roles for n in (1, 2, 3)]
    refused = init(site, *tables)
    expect(code(refused) == "bad_settings" and refused.names("own_keepers"), "a question", refused)
    made = init(site, *tables, top="own_keepers = true")
    expect(made.ok, "a service", made)
    added = init(site, *tables, ("keeper", "keeper4", "M1.example"), flags=["--add"])
    expect(added.names("own_keepers"), "the same question", added)
