"""A bank's programs, and the recoveries that they must notice."""

import ctypes
import json
import os
import shutil
import subprocess
import sys
from contextlib import contextmanager

from kedge import Client, Halted, Payment
from rigs.service import CAP_DAC_OVERRIDE, LONG, PR_CAPBSET_DROP, empty, kedge, require, within

APPROVALS = {"operators": 3, "operators_needed": 2, "banks_follow": "approved"}
PAY = "pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR"
CLIENT_FILES = ".pem", ".state", ".seen", ".past"
GATEWAY = """
import json, sys
if sys.argv[2] == "bare":
    sys.modules["cryptography"] = None
from kedge import Client, KedgeError, Payment
try:
    with Client(**json.loads(sys.argv[1])) as bank:
        print(bank.channel("gateway").pay([Payment("A", "B", 1, "EUR")])[0].status)
except KedgeError as error:
    print(getattr(error, "code", repr(error)))
"""


def give_up_override():
    ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, 0, 0, 0)


class Desk:
    """A folder with a `service.pem` of its own, and the URLs that its programs call."""

    def __init__(self, service, folder, names=None, caller="banks/bank"):
        folder.mkdir()
        self.dir, self.identity = folder, folder / "service.pem"
        shutil.copy(service.identity, self.identity)
        self.urls = [f"https://127.0.0.1:{service.ports[name]}" for name in names or service.names]
        self.certificate, self.key = (service.office / f"{caller}.{end}" for end in ("pem", "key"))

    def settings(self, **more):
        files = {"identity": self.identity, "certificate": self.certificate, "key": self.key}
        return {"urls": self.urls, "patience": LONG} | files | more

    def client(self, **more):
        return Client(**self.settings(**more))

    def run(self, *words, timeout=LONG, **options):
        flags = "--url", ",".join(self.urls), "--identity", self.identity, "--timeout", timeout
        return kedge(*words, *flags, "--cert", self.certificate, "--key", self.key, **options)

    def pay(self, by, state=None):
        """`settled`, or the error's code, from a process that file modes bind.

        It is made `by` the `command`, by `python`, or by that when `bare` of its dependencies.
        """
        if by == "command":
            done = self.run(*PAY, *(["--state", state] if state else []), obey_modes=True)
            return "settled" if done.ok else done.json["error"]["code"]
        settings = json.dumps(self.settings(state=state), default=str)
        return subprocess.check_output(
            [sys.executable, "-c", GATEWAY, settings, by],
            text=True,
            preexec_fn=give_up_override if os.geteuid() == 0 else None,
        ).strip()

    def accept(self, service, *flags):
        identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
        done = self.run("follow", "--once", "--accept", identity, *flags)
        require(done.ok, done)


def pays(client):
    """`settled`, or the code of its halt."""
    try:
        return client.pay([Payment("A", "B", 1, "EUR")])[0].status
    except Halted as halted:
        return halted.code


def running(site, desk, **more):
    """A gateway that has paid once, and stays open."""
    client = site.enter_context(desk.client(**more))
    require(pays(client) == "settled", "no payment")
    return client


def checkpoint_of(service):
    """As a bank's own stack would be given it now."""
    now = service.ask("/v1/checkpoint", seconds=LONG)[1]
    return f"{now['seqno']}:{now['root']}"


@contextmanager
def read_only(folder):
    files = (path for path in folder.iterdir() if path.suffix in CLIENT_FILES)
    modes = {path: path.stat().st_mode for path in (folder, *files)}
    for path, mode in modes.items():
        path.chmod(mode & 0o555)
    yield
    for path, mode in modes.items():
        path.chmod(mode)


@contextmanager
def forgetting(folder):
    """Afterwards it is restored from a copy that was made before."""
    files = {path: path.read_bytes() for path in folder.iterdir() if path.suffix in CLIENT_FILES}
    yield
    for path, content in files.items():
        path.write_bytes(content)


@contextmanager
def rolled_back_afterwards(service, returning=()):
    """Every machine is then put back from an image that was made before. All start, unless only
    some are `returning`."""
    nodes, images = service.office / "nodes", service.office.with_suffix(".images")
    service.stop()
    shutil.copytree(nodes, images)
    service.start()
    yield
    service.stop()
    shutil.rmtree(nodes)
    images.rename(nodes)
    service.start(*returning)
    service.seqno = 0


def recover_approved(service, *flags):
    plan = service.office / "plan.json"
    plan.unlink(missing_ok=True)
    require(
        within(LONG, lambda: service.recover("--dry-run", *flags, "--plan", plan).ok), "no plan"
    )
    for key in (service.office / f"operators/operator{number}" for number in (1, 2)):
        require(kedge("approve", plan, "--cert", f"{key}.pem", "--key", f"{key}.key").ok, "approve")
    done = service.recover("--approved", plan)
    require(done.ok, done)


def image_of(service, folder):
    """Copies the first replica's disk, once it has all that was acknowledged."""
    name, service.seqno = service.names[0], service.ask("/v1/accounts/B", seconds=LONG)[1]["as_of"]
    require(service.opens(LONG), "the replicas are not level")
    service.stop(name)
    shutil.copytree(service.data(name), folder)
    service.start(name)
    return folder


def go_back_to(service, backup):
    """Loses every disk and the keepers, and with them what was paid since the backup."""
    service.restore(backup)
    if service.settings.get("operators_needed"):
        recover_approved(service, "--accept-loss")
    else:
        done = service.recover_as_advised()
        require(done.ok, done)
    service.seqno = 0


def images_for_a_rollback(service, folder):
    """Copies the replicas' disks and the keepers' machines, in a stop of them all."""
    names = *service.replicas, *service.keepers
    service.stop(*names)
    for name in names:
        shutil.copytree(service.imaged(name), folder / name)
    service.start(*names)
    return folder


def roll_back(service, images):
    """Puts back each node that has a folder in `images`."""
    names = [image.name for image in images.iterdir()]
    service.stop(*names)
    for name in names:
        empty(service.imaged(name))
        shutil.copytree(images / name, service.imaged(name), dirs_exist_ok=True)
    service.start(*names)
