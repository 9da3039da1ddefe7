"""The operators in a disaster, on top of the rig: plans, approvals and copies of `office/`."""

import json
import re
import shutil
import signal
import subprocess
from contextlib import suppress
from itertools import count

from rigs.service import LONG, empty, kedge, program, require, within

FIVE = tuple(f"replica{number}" for number in range(1, 6))
CLEAN = ("spare7", "spare8", "spare9")
APPROVALS = {"operators": 3, "operators_needed": 2, "banks_follow": "approved"}
plans = count()


def approve(service, plan, by=("operator2", "operator3")):
    for name in by:
        key = service.office / "operators" / name
        signed = kedge("approve", plan, "--cert", f"{key}.pem", "--key", f"{key}.key")
        require(signed.ok, f"approve: {signed}")


def planned(service, *flags):
    """A dry run, and its plan with the approvals, if it gave one."""
    plan = service.office.parent / f"plan{next(plans)}.json"
    dry_run = service.recover("--dry-run", "--plan", plan, *flags)
    if dry_run.ok:
        approve(service, plan)
    return dry_run, plan


def killed_recovery(service, step, *flags):
    words = service.recovery_words("--die-after", step, *flags)
    run = subprocess.run([program(), *map(str, words)], capture_output=True, check=False)
    if service.is_asked_of_no_archive(run.stderr.decode()):
        return killed_recovery(service, step, *flags, "--without-archive")
    return require(run.returncode == -signal.SIGKILL, f"it did not reach {step}: {run.stderr}")


def printed(*words):
    """What a command prints for a person."""
    return subprocess.check_output([program(), *map(str, words)], text=True)


def change(service, *words):
    """A change of the directory that needs approvals."""
    plan = service.office.parent / f"plan{next(plans)}.json"
    service.operate(*words, "--dry-run", "--plan", plan)
    approve(service, plan)
    service.operate(*words, "--approved", plan)


def rotate_operator(service):
    """Replaces the key that runs the commands, and gives the revoked one's fingerprint."""
    before = service.ask("/v1/directory", caller="operator")[1]["operator"]
    service.new_key("next")
    change(service, "key", "rotate", service.office / "operator.pem", service.office / "next.pem")
    for kind in ("pem", "key"):
        shutil.copy(service.office / f"next.{kind}", service.office / f"operator.{kind}")
    (revoked,) = set(before) - set(directory(service)["operator"])
    return revoked


def use_a_listed_key(service):
    """Runs the commands as the second operator. Empty keepers obey the one who prepared them."""
    for kind in ("pem", "key"):
        listed = service.office / f"operators/operator2.{kind}"
        shutil.copy(listed, service.office / f"operator.{kind}")
    if service.needs_last_resort:
        service.lose_keepers()


def directory(service):
    return service.ask("/v1/directory", caller="operators/operator2", seconds=LONG)[1]


def add_clean_machines(service, names=CLEAN):
    """Prepares and starts machines that the ledger does not list."""
    service.prepare(*names)
    service.start(*names)


def copy_office(service, name):
    copy = service.office.parent / name
    shutil.copytree(service.office, copy, ignore=shutil.ignore_patterns("nodes"))
    return copy


def put_office_back(service, copy):
    """Loses all that the commands have written since the copy was made."""
    for path in service.office.glob("service.*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(copy, service.office, dirs_exist_ok=True)


def settle(service, *names):
    """Waits until these nodes have all that was acknowledged."""
    names = names or service.names
    require(within(LONG, lambda: all(map(service.is_current, names))), f"{names} lag")


def set_archive(file, place):
    line = f'archive = "{place}"' if place else ""
    file.write_text(re.sub(r"(?m)^archive = .*", line, file.read_text()))


def await_archive(service):
    leader = service.leader()
    require(within(LONG, lambda: service.status(leader).get("unarchived") == 0), "not archived")


def await_evidence(service, *names):
    """Waits until these replicas have the snapshot of the last cut that the payments have caused.

    Its evidence takes a seqno of its own some time after the cut, so the ledger grows until then.
    """
    before = service.seqno - service.settings["snapshot_every"]
    has_come = within(LONG, lambda: all(service.snapshot_seqno(name) > before for name in names))
    require(has_come, "no snapshot")


def await_signed(service, *names):
    """Waits until these logs have the empty block that signs their last commit.

    It comes a moment after the commit, and a recovery from a log without it names a greater loss.
    """

    def is_signed(name):
        if not (commit := service.status(name).get("commit")):
            return False
        tail = kedge("lost", "--data", service.data(name), "--after", commit - 1, "--nothing-kept")
        return any(branch["committed"] >= commit for branch in tail.json.get("branches", []))

    require(service.opens(LONG), "some node is behind")
    require(within(LONG, lambda: all(map(is_signed, names))), "the last commit is not signed")


def copy_live_archive(archive, copy):
    """Begins again if a file goes meanwhile, as drafts and the runs that were merged do."""

    def is_copied():
        shutil.rmtree(copy, ignore_errors=True)
        with suppress(shutil.Error):
            return shutil.copytree(archive, copy)

    require(within(LONG, is_copied), "the archive does not stand still")
    return copy


def take_images(service, *names):
    """Copies the disks of stopped nodes, a keeper's with its machine. Gives what puts them back."""
    images = service.office.parent / f"disks{next(plans)}"
    for name in names:
        shutil.copytree(service.imaged(name), images / name)

    def put_back():
        for name in names:
            empty(service.imaged(name))
            shutil.copytree(images / name, service.imaged(name), dirs_exist_ok=True)

    return put_back


def code(outcome):
    return outcome.json.get("error", {}).get("code")


def warnings(outcome):
    return {warning["code"] for warning in outcome.json.get("warnings", [])}


def is_lossless(outcome):
    return outcome.json.get("completeness") == "keepers"


def loss_after(outcome):
    return outcome.json.get("completeness", {}).get("loss_accepted", {}).get("after")


def seats(outcome):
    return {member["name"] for member in outcome.json.get("onto", [])}


def kept(service):
    """How many payments the service has, once it answers."""
    return service.ask("/v1/accounts/B", seconds=LONG)[1].get("balance")


def request_of(service, words, plan, approvals):
    """The body that a command would send."""
    plan.unlink(missing_ok=True)
    service.operate(*words, "--plan", plan)
    (changes,) = json.loads(plan.read_text())["plan"].values()
    if not approvals:
        return {"changes": changes}
    approve(service, plan)
    signed = json.loads(plan.read_text())
    statement = {"identity": signed["identity"], "version": signed["version"]}
    statement["plan"] = kedge("approve", plan, "--show").json["hash"]
    approval = {"statement": statement, "signatures": signed["signatures"]}
    return {"changes": [{"approved": approval}, *changes]}
