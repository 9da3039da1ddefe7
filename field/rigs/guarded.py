"""A service with the product's defaults: everybody signs, and two of three operators approve."""

import re
import shutil
import tempfile
from pathlib import Path

import kedge as client
from rigs.operators import approve, plans
from rigs.service import THREE, free_port, kedge, require, table

DEFAULTS = {"operators_needed": 2, "operators": 3, "snapshot_every": 200}


def start(site, names=THREE, banks=("bank",), environments=(), **settings):
    service = site.machines(site.dir / "office", names)
    service.init(banks=banks, **(DEFAULTS | settings))
    service.environments = dict(environments)
    site.open(service).await_keepers()
    return service


def bank(service, **options):
    """A client with its own copy of the certificate."""
    home = Path(tempfile.mkdtemp(dir=service.office.parent))
    shutil.copy(service.identity, home / "service.pem")
    keys = service.office / "banks"
    return client.Client(
        [f"https://127.0.0.1:{service.ports[name]}" for name in service.names],
        identity=home / "service.pem",
        certificate=keys / "bank.pem",
        key=keys / "bank.key",
        **options,
    )


def pay(service, prefix, count, reference="", **options):
    """Pays with the ids `prefix-0` and on, and gives their seqnos."""
    ids, seqnos = [f"{prefix}-{number}" for number in range(count)], []
    wanted = [client.Payment("A", "B", 1, "EUR", reference, id=id) for id in ids]
    with bank(service, **options) as caller:
        for first in range(0, count, 200):
            for outcome in caller.pay(wanted[first : first + 200]):
                require(outcome.status == "settled", f"a payment failed: {outcome}")
                seqnos.append(outcome.seqno)
    return seqnos


def approved(service, *words, flags=()):
    """Plans with these further `flags`, approves, and runs."""
    plan = service.office.parent / f"plan{next(plans)}.json"
    dry_run = kedge(*words, *flags, "--dry-run", "--plan", plan)
    if not dry_run.ok:
        return dry_run
    approve(service, plan)
    return kedge(*words, "--approved", plan)


def recover(service, *flags):
    return approved(service, "recover", "--config", service.office / "operator.toml", flags=flags)


def describe(service, add=(), drop=()):
    """Edits `cluster.toml`, and prepares the machines that it adds."""
    file = service.office.with_suffix(".toml")
    parts = re.split(r"(?m)^(?=\[\[)", file.read_text() + "\n")
    text = "".join(it for it in parts if not any(f'name = "{name}"' in it for name in drop))
    for name in add:
        service.ports[name] = free_port()
        service.names.append(name)
        text += table(service.role(name), name, service.ports[name])
    file.write_text(text)
    if add:
        made = kedge("init", "--config", file, "--dir", service.office, "--add")
        require(made.ok, f"init: {made}")
