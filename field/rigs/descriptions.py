"""Edits a service's `cluster.toml` as its operator would, and applies it."""

import re

from rigs.operators import approve, directory, plans
from rigs.service import LONG, kedge, require


def description(service):
    return service.office.with_suffix(".toml")


def edit(service, old, new):
    text = description(service).read_text()
    require(old in text, f"the description has no {old}")
    description(service).write_text(text.replace(old, new, 1))


def strike(service, *names):
    """Deletes these nodes' tables."""
    tables = re.split(r"(?m)^(?=\[\[)", description(service).read_text())
    kept = [table for table in tables if not any(f'name = "{name}"' in table for name in names)]
    description(service).write_text("".join(kept))


def recast(service, name, was, becomes):
    edit(service, f'[[{was}s]]\nname = "{name}"', f'[[{becomes}s]]\nname = "{name}"')


def apply(service, *flags, seconds=LONG):
    return kedge("apply", "--dir", service.office, "--timeout", seconds, *flags)


def approved_plan(service, by=("operator2", "operator3")):
    plan = service.office.parent / f"plan{next(plans)}.json"
    planned = apply(service, "--dry-run", "--plan", plan)
    require(planned.ok, f"apply: {planned}")
    approve(service, plan, by)
    return plan


def listed(service, role):
    return {node["name"] for node in directory(service)[f"{role}s"]}


def voters(service):
    return set(service.status(service.leader())["voters"])
