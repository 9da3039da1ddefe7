"""A small real service on loopback, run as the runbook describes.

Every payment moves 1 from account A to account B, so B's balance counts the payments.
"""

import ctypes
import http.client
import itertools
import json
import os
import re
import shutil
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from signal import SIGSTOP
from typing import NamedTuple
from unittest.mock import patch

import pytest

from rigs.link import open_link
from rigs.signing import Signers, SigningConnection

PR_CAPBSET_DROP, CAP_DAC_OVERRIDE = 24, 1
THREE = ("replica1", "replica2", "replica3")
KEEPERS = ("keeper1", "keeper2", "keeper3", "keeper4", "keeper5")
# The replicas and spares of deploy/cluster.toml.
SAMPLE = {
    **dict.fromkeys(("replica1", "replica2", "replica3"), "north"),
    **dict.fromkeys(("replica4", "replica5"), "east"),
    **dict.fromkeys(("replica6", "replica7"), "west"),
    **dict.fromkeys(("spare1", "spare2", "spare3"), "south"),
}
# Seconds for whatever must happen. Only a failing test waits them out.
LONG = 90
# Seconds for one answer, and for one that the test itself may be keeping from coming.
ANSWER, UNLIKELY_ANSWER = 30, 5
# Seconds after which a command or a stop has hung. It only ends the test; it measures nothing.
HUNG = 600
LAST_LINES = 15
# As a cap on credit.
NO_LIMIT = 2**63 - 1
# For a service in which nobody must sign. A test that asks for one says why.
EXEMPT = {"unsigned": ["all"]}
# The headers of a write that the rig is not to sign.
UNSIGNED = {"Kedge-Order": None}
port_holders = []
# Those that a service gets if it names none.
default_keepers = list(KEEPERS[:3])


class BrokenPromise(AssertionError):
    pass


def expect(holds, expected, got):
    if not holds:
        raise BrokenPromise(f"expected {expected}, got {got}")


def known_issue(what, always=True):
    """Marks the test of a known issue. Only a failed `expect` is excused.

    A pass fails the test, unless the issue needs a race and so does not `always` show.
    """
    return pytest.mark.xfail(reason=what, raises=BrokenPromise, strict=always)


def require(holds, problem):
    """For the steps that lead up to the outcome under test."""
    if not holds:
        raise RuntimeError(problem)


def within(seconds, probe):
    """Polls until `probe()` is true or the time is up, and gives its last value."""
    deadline = time.monotonic() + seconds
    while not (value := probe()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


class Outcome(NamedTuple):
    """What a command did. `text` is all that it printed, warnings included."""

    ok: bool
    json: dict
    text: str

    def names(self, thing):
        """Whether it printed this text, or this whole number."""
        if isinstance(thing, int):
            return bool(re.search(rf"\b0*{thing}\b", re.sub(r"(?<=\d),(?=\d{3})", "", self.text)))
        return str(thing) in self.text

    def __str__(self):
        if error := self.json.get("error"):
            return f"{error['code']} ({error['message'][:400]})"
        return f"success at seqno {self.json.get('seqno')}" if self.ok else self.text[-400:]


def program():
    """The program that $KEDGE names, or else the release build."""
    return Path(
        os.environ.get("KEDGE", Path(__file__).parents[2] / "target/release/kedge")
    ).resolve()


def releases():
    return Path(os.environ.get("KEDGE_RELEASES", "target/ci/releases")).resolve()


def released(version):
    """The folder in which a release is unpacked and built, as `.ci/run` leaves it."""
    folder = releases() / version
    require(folder.exists(), f"{folder} is missing; run .ci/run, or set KEDGE_RELEASES")
    return folder


def has_keepers():
    """Whether the program in use knows of them."""
    return not any(program().is_relative_to(old) for old in releases().glob("0.[1-4].0"))


def one_operator():
    """Lines for a `cluster.toml` whose service takes one operator's word, as all once did."""
    is_default = any(program().is_relative_to(old) for old in releases().glob("0.[1-5].0"))
    return {} if is_default else {"operators_needed": 1}


def in_toml(settings):
    return [f"{key} = {json.dumps(value, default=str)}" for key, value in settings.items()]


def release(version):
    """Within this block, nodes are started and commands given with that release's program."""
    return patch.dict(os.environ, KEDGE=str(released(version) / "target/release/kedge"))


def kedge(*words, obey_modes=False):
    """Runs a command. With `obey_modes`, file modes bind it even when root runs it."""

    def give_up_override():
        require(ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_DAC_OVERRIDE, 0, 0, 0) == 0, "prctl")

    done = subprocess.run(
        [program(), "--json", *map(str, words)],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        check=False,
        encoding="utf-8",
        errors="replace",
        timeout=HUNG,
        preexec_fn=give_up_override if obey_modes and os.geteuid() == 0 else None,
    )
    require(done.returncode in (0, 1), f"kedge {words[0]} exited {done.returncode}: {done.stderr}")
    return Outcome(done.returncode == 0, json.loads(done.stdout), done.stdout + done.stderr)


def free_port():
    """It stays bound, so no stranger gets it while its node is down. A node can still listen."""
    holder = socket.socket()
    holder.bind(("127.0.0.1", 0))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port_holders.append(holder)
    return holder.getsockname()[1]


def release_ports():
    while port_holders:
        port_holders.pop().close()


def open_segment(data):
    return max((data / "ledger").glob("*-open-*.segment"))


def sealed_ends(data):
    """The last seqno of each sealed segment in a data directory or an archive."""
    names = (re.match(r"\d+-(\d+)-", path.name) for path in data.glob("ledger/*.segment"))
    return {int(name[1]) for name in names if name}


def table(role, name, port):
    """A node's part of `cluster.toml`."""
    address = f"127.0.0.1:{port}"
    return f'\n[[{role}s]]\nname = "{name}"\nurl = "https://{address}"\nlisten = "{address}"\n'


def empty(folder):
    shutil.rmtree(folder)
    folder.mkdir()


class Service:
    """Nodes with one operator's folder, `office`, and one bank."""

    def __init__(self, office, names, network=None):
        """`names` may be a dictionary, which gives each node's site."""
        self.office, self.names, self.network = office, list(names), network
        self.sites = dict(names) if isinstance(names, dict) else {}
        self.settings, self.environments, self.certificates = {}, {}, {}
        self.identity = office / "service.pem"
        self.ports = {name: free_port() for name in names}
        self.processes, self.links = {}, {}
        self.paid = self.seqno = self.requests = 0
        self.needs_last_resort = False
        self.signers = Signers()

    @property
    def replicas(self):
        return [name for name in self.names if self.role(name) == "replica"]

    @property
    def keepers(self):
        return [name for name in self.names if self.role(name) == "keeper"]

    def init(self, *flags, proxied=False, **settings):
        """Nodes whose names begin with `mirror`, `spare` or `keeper` are such.

        A new service that names no keeper gets three, unless it is one of 0.5.0 `without_keepers`.
        All nodes are `proxied`, or those that it names. A setting that is `None` is left out.
        """
        self.settings = settings
        is_new = "--add" not in flags and not settings.get("without_keepers")
        if is_new and not self.keepers and has_keepers():
            self.names += default_keepers
            self.ports |= {name: free_port() for name in default_keepers}
        usual = one_operator()
        if "--add" in flags:
            usual.pop("operators_needed", None)
        lines = in_toml({key: it for key, it in (usual | settings).items() if it is not None})
        # With approvals, only a cap allows credit. Earlier releases know of none.
        if (usual | settings).get("operators_needed", 1) != 1 and has_keepers():
            lines += ["[[credit_caps]]", 'currency = "EUR"', f"amount = {NO_LIMIT}"]
        for name, port in self.ports.items():
            listen = port
            if proxied is True or name in (proxied or ()):
                listen = free_port()
                self.links[name] = open_link(port, listen)
            lines += [f"[[{self.role(name)}s]]", f'name = "{name}"']
            lines += [f'url = "https://127.0.0.1:{port}"', f'listen = "127.0.0.1:{listen}"']
            lines += [f'site = "{self.sites[name]}"'] if self.sites.get(name) else []
            if name in self.certificates:
                lines += [f'certificate = "{self.certificates[name]}"']
        config = self.office.with_suffix(".toml")
        config.write_text("\n".join(lines))
        made = kedge("init", "--config", config, "--dir", self.office, *flags)
        require(made.ok, f"init: {made}")

    def prepare(self, *names):
        """Makes folders for more nodes."""
        self.names += names
        self.ports |= {name: free_port() for name in names}
        self.init("--add", **self.settings)

    def role(self, name):
        return next(filter(name.startswith, ("mirror", "spare", "keeper")), "replica")

    def ports_of(self, *names):
        return [self.ports[name] for name in names]

    def node(self, name):
        return self.office / "nodes" / name

    def data(self, name):
        return self.node(name) / "data"

    def imaged(self, name):
        """What a rollback puts back. A keeper would know if only its disk went back."""
        return self.node(name) if self.role(name) == "keeper" else self.data(name)

    def log_file(self, name):
        """Outside the node's folder, which tests destroy and put back."""
        return self.office.with_suffix(".logs") / f"{name}.log"

    def log(self, name):
        """What the node has printed since it was last started."""
        return self.log_file(name).read_text(errors="replace")

    def _new_log(self, name):
        """Those of the node's earlier runs are kept, and numbered from the first."""
        file = self.log_file(name)
        file.parent.mkdir(exist_ok=True)
        if file.is_file():
            earlier = len(list(file.parent.glob(f"{file.name}.*")))
            file.rename(f"{file}.{earlier + 1}")
        return file.open("w")

    def describe(self):
        """The status and the last lines of each node that was started."""

        def account(name):
            code, file = self.processes[name].poll(), self.log_file(name)
            state = f"exited with {code}"
            if code is None:
                state = "no answer"
                with suppress(OSError, ValueError):  # The test may have spoiled the office.
                    state = self.status(name) or state
            lines = self.log(name).splitlines()[-LAST_LINES:] if file.is_file() else []
            return "\n".join([f"--- {name}: {state}", f"--- {file}", *lines])

        with ThreadPoolExecutor(16) as pool:
            return "\n".join(pool.map(account, self.processes))

    def start(self, *names, flags=()):
        """Returns once each listens or has exited. With no names, all that are down start.

        A keeper gets the `flags` only if it is named.
        """
        starting = names or [name for name in self.names if not self.is_running(name)]
        for name in starting:
            with self._new_log(name) as log:
                command = [program(), "node", "--config", self.node(name) / "node.toml"]
                self.processes[name] = subprocess.Popen(
                    [*command, *(flags if names or self.role(name) != "keeper" else ())],
                    stdin=subprocess.PIPE,
                    stdout=log,
                    stderr=log,
                    env=os.environ | self.environments.get(name, {}),
                    group=self.network and self.network.group_of(self.ports[name]),
                )
        for name in starting:
            require(within(LONG, lambda name=name: self._has_started(name)), f"{name} hangs")

    def _has_started(self, name):
        port = self.links[name].node_port if name in self.links else self.ports[name]
        with socket.socket() as probe:
            probe.settimeout(1)
            return not self.is_running(name) or probe.connect_ex(("127.0.0.1", port)) == 0

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def signal(self, number, *names, waits=True):
        """A node's threads run on for a while after SIGSTOP is sent. It `waits` until none does."""
        processes = [self.processes[name] for name in names]
        for process in processes:
            process.send_signal(number)
        for process in processes:
            if waits and number == SIGSTOP and process.returncode is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def kill(self, *names):
        for name in names or self.names:
            self.processes[name].kill()
        for name in names or self.names:
            self.processes[name].wait(HUNG)

    def stop(self, *names):
        for name in names or self.names:
            self.processes[name].terminate()
        for name in names or self.names:
            self.processes[name].wait(HUNG)

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.communicate()
        for link in self.links.values():
            link.close()

    def slow_down(self, rate=0, round_trip=0):
        for link in self.links.values():
            link.rate, link.delay = rate, round_trip / 2

    def leader(self):
        def is_leader(name):
            return self.is_running(name) and self.status(name).get("role") == "leader"

        return within(LONG, lambda: next(filter(is_leader, self.names), None))

    def operate(self, *words):
        done = kedge(*words, "--dir", self.office)
        # On a busy machine, a command that revokes its own key repeats itself, and is turned away.
        # It had been let in before, so that shows the change made.
        revokes = words[:2] in (("key", "revoke"), ("key", "rotate"))
        is_shut_out = done.names("outcome_unknown") and done.names("is unknown or revoked")
        require(done.ok or (revokes and is_shut_out), f"{words}: {done}")

    def new_key(self, name):
        """Makes a key that `call` knows as that caller, and gives its fingerprint."""
        return kedge("key", "new", self.office / name).json["fingerprint"]

    def as_bank(self, *words):
        return kedge(*words, "--dir", self.office, "--as", "bank")

    def alarms(self):
        return [alarm for name in self.names for alarm in self.status(name).get("alarms", [])]

    def is_archived(self):
        holders = (name for name in self.names if self.role(name) in ("replica", "spare"))
        return all(self.status(name).get("unarchived") == 0 for name in holders)

    def _patience_with(self, name):
        """A node that is paused, or out of the test's reach, is not waited for."""
        is_silenced = self.network and self.ports[name] in self.network.unreached()
        with suppress(KeyError, OSError):
            state = Path(f"/proc/{self.processes[name].pid}/status").read_text()
            is_silenced = is_silenced or "\nState:\tT" in state
        return UNLIKELY_ANSWER if is_silenced else ANSWER

    def connect(self, name, caller="banks/bank", timeout=None):
        timeout = timeout or self._patience_with(name)
        context = ssl.create_default_context(cafile=self.identity)
        context.load_cert_chain(self.office / f"{caller}.pem", key := self.office / f"{caller}.key")
        return SigningConnection(
            self.ports[name], self.signers, self.identity, key, timeout=timeout, context=context
        )

    def call(self, name, path, body=None, caller="banks/bank", headers=(), timeout=None):
        """Gives the HTTP status and the reply, or 0 and {} if there is none."""
        node = self.connect(name, caller, timeout)
        with closing(node), suppress(OSError, http.client.HTTPException):
            return node.exchange(path, body, dict(headers))
        return 0, {}

    def ask(self, path, body=None, caller="banks/bank", seconds=LONG, headers=()):
        """Tries the running replicas until one gives a final answer or the time is up."""
        deadline = time.monotonic() + seconds
        # One replica must not use up a limit that is under test.
        timeout = UNLIKELY_ANSWER if seconds < LONG else None
        while True:
            replicas = [name for name in self.names if not name.startswith(("mirror", "keeper"))]
            for name in filter(self.is_running, replicas):
                status, reply = self.call(name, path, body, caller, headers, timeout)
                if 0 < status < 500 or time.monotonic() > deadline:
                    return status, reply
            if time.monotonic() > deadline:
                return 0, {}
            time.sleep(0.1)

    def status(self, name):
        return self.call(name, "/v1/status", caller="operator")[1]

    def snapshot_seqno(self, name):
        """0 while the node has no snapshot, or gives no answer."""
        return self.status(name).get("snapshot_seqno") or 0

    def is_current(self, name):
        """A follower may apply a payment before it has stored it, so this asks for both."""
        status = self.status(name)
        stored = status.get("commit", 0) - status.get("unsynced", 0)
        return status.get("state") == "open" and stored >= self.seqno

    def opens(self, seconds=LONG):
        return within(seconds, lambda: all(map(self.is_current, self.names)))

    def try_to_pay(self, count=1, reference="", seconds=LONG):
        payment = {"from": "A", "to": "B", "amount": 1, "currency": "EUR", "reference": reference}
        self.requests += 1
        request = {"channel": f"c{self.requests}", "sequence": 1, "payments": [payment] * count}
        status, reply = self.ask("/v1/payments", request, seconds=seconds)
        if status == 200:
            self.paid, self.seqno = self.paid + count, reply["results"][-1]["seqno"]
        return status == 200

    def pay(self, count, reference="", seconds=LONG):
        for done in range(0, count, 250):
            require(self.try_to_pay(min(250, count - done), reference, seconds), "a payment failed")

    def balance(self):
        return self.ask("/v1/accounts/B")[1].get("balance")

    def payments_from(self, seqno, seconds=LONG):
        """How many payments the bank can page through, and the last HTTP status."""
        count = 0
        while seqno:
            status, page = self.ask(f"/v1/transactions?from={seqno}&limit=500", seconds=seconds)
            count, seqno = count + len(page.get("transactions", [])), page.get("next")
        return count, status

    def back_up(self, folder, *notes):
        """Copies a stopped replica's `ledger/` and `snapshots/`. Deletes nothing; keeps links.

        A drill also needs the note `reach`.
        """
        require(self.opens(LONG), "the replicas are not all current")
        name = self.names[0]
        self.stop(name)
        folder.mkdir(exist_ok=True)
        parts = [self.data(name) / part for part in ("ledger", "snapshots", *notes)]
        subprocess.run(["cp", "-a", *filter(Path.exists, parts), folder], check=True)
        self.start(name)
        require(self.opens(LONG), f"{name} did not come back from its backup")
        return folder

    def lose_keepers(self, but=()):
        """Until one has succeeded, each recovery is then the last resort, onto new keepers.

        All leave `names`, and all `but` these are killed. Their folders stay. Gives their names.
        """
        lost = self.keepers
        for name in lost:
            self.names.remove(name)
            if name in self.processes and name not in but:
                self.kill(name)
        self.needs_last_resort = bool(lost or default_keepers)
        return lost

    def take_keepers_back(self, names=KEEPERS[:3]):
        """These lost ones run again. Any others leave `names`, and run on."""
        self.names = [*(name for name in self.names if self.role(name) != "keeper"), *names]
        self.needs_last_resort = False
        for name in names:
            if not self.is_running(name):
                self.start(name)

    def await_keepers(self):
        """A keeper counts only once it has woken."""

        def counts(name):
            return self.status(name).get("keeper", {}).get("counts")

        require(within(LONG, lambda: all(map(counts, self.keepers))), "a keeper does not count")

    def add_empty_keepers(self):
        """From a file of their own, so that the office learns of no other node that it lacks."""
        taken = {path.name for path in (self.office / "nodes").glob("keeper*")} | set(self.ports)
        unused = (
            name for number in itertools.count(11) if (name := f"keeper{number}") not in taken
        )
        new = {name: free_port() for name in itertools.islice(unused, 3)}
        self.names, self.ports = [*self.names, *new], self.ports | new
        tables = "".join(table("keeper", name, port) for name, port in new.items())
        (file := self.office.with_suffix(".keepers")).write_text(tables)
        require((made := kedge("init", "--config", file, "--dir", self.office, "--add")).ok, made)
        if (description := self.office.with_suffix(".toml")).exists():
            description.write_text(description.read_text() + tables)
        self.start(*new)

    def restore(self, backup):
        """Loses every disk and the keepers, and starts again with the backup on one replica."""
        if self.processes:
            self.stop()
        self.lose_keepers()
        for name in self.names:
            empty(self.data(name))
        shutil.copytree(backup, self.data(self.names[0]), dirs_exist_ok=True)
        self.start()

    def recovery_words(self, *flags):
        """The command. For the last resort, this first starts the keepers that it opens with."""
        is_aside = {"--drill", "--end-drill", "--import"} & set(flags)
        if self.needs_last_resort and has_keepers() and not is_aside:
            if not self.keepers:
                self.add_empty_keepers()
            flags = "--without-keepers", *(it for it in flags if it != "--without-keepers")
        return "recover", "--config", self.office / "operator.toml", *flags

    def recover(self, *flags, **options):
        words = self.recovery_words(*flags)
        done = kedge(*words, **options)
        if not done.ok and self.is_asked_of_no_archive(done.text):
            done = kedge(*words, "--without-archive", **options)
        if done.ok and "--without-keepers" in words and "--dry-run" not in words:
            self.needs_last_resort = False
        return done

    def is_asked_of_no_archive(self, refusal):
        """Whether it is asked if it had an archive, and its operator knows that it had none."""
        return "whether the service had an archive" in refusal and "archive" not in self.settings

    def recover_as_advised(self, *flags):
        """Recovers, accepting a loss if a refusal offers one. `text` is that of both runs."""
        first = self.recover(*flags)
        offer = re.search(r"--accept-loss-after (\d+)", first.text)
        if first.ok or not offer:
            return first
        second = self.recover(*flags, "--accept-loss-after", offer[1])
        return second._replace(text=first.text + second.text)

    def offline(self, command, data):
        return kedge(command, "--data", data, "--identity", self.identity)


class Site(ExitStack):
    """One test's folder and services."""

    def __init__(self, folder, network=None):
        super().__init__()
        self.dir, self.network = folder.resolve(), network
        self.services = []

    def describe(self):
        return "\n".join([f"kept {self.dir}", *map(Service.describe, self.services)])

    def machines(self, office, names):
        service = Service(office, names, self.network)
        self.services.append(service)
        return self.enter_context(closing(service))

    def add_spares(self, service, names):
        spares = self.machines(service.office, names)
        with service.office.with_suffix(".toml").open("a") as settings:
            settings.writelines(table("spare", *spare) for spare in spares.ports.items())
        added = kedge("init", "--config", settings.name, "--dir", service.office, "--add")
        require(added.ok, f"init: {added}")
        spares.start()
        return spares

    def service(self, name="office", snapshot_every=1000, names=THREE, **settings):
        """An open service. The settings are those of `cluster.toml`, and `proxied`."""
        service = self.machines(self.dir / name, names)
        service.init(banks=["bank"], snapshot_every=snapshot_every, **settings)
        return self.open(service)

    def open(self, service):
        """Starts a new service, and opens the accounts A and B."""
        service.start()
        terms = {"bank": "bank", "currency": "EUR", "credit_limit": 10**9}
        accounts = {"accounts": [{"id": "A", **terms}, {"id": "B", **terms}]}
        opened = service.ask("/v1/accounts", accounts, "operator", LONG)[0] == 200
        require(opened and service.opens(LONG), "a new service did not open")
        return service
