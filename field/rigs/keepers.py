"""A service with five keepers, and a bank that pays all the while."""

import itertools
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from rigs.operators import code
from rigs.service import KEEPERS, LONG, THREE, kedge, require, within

ALL = (*THREE, *KEEPERS)


def payment(name):
    """A request for one payment, whose id and reference are `name`."""
    terms = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    return {"payments": [{**terms, "id": name, "reference": name}]}


def holders(service, reference, names=KEEPERS):
    """The keepers with that reference in a log that is not sealed meanwhile."""

    def holds(name):
        files = service.data(name).glob("ledger/*.segment")
        return any(reference.encode() in file.read_bytes() for file in files)

    return set(filter(holds, names))


def counts(service, name):
    return service.status(name).get("keeper", {}).get("counts", False)


def name_keepers(service, *newcomers):
    """Names them in the directory, although one is not running and so none is listed."""

    def is_named():
        added = kedge("keeper", "add", *newcomers, "--dir", service.office, "--timeout", 1)
        return code(added) == "catching_up" and added.names("the change is recorded")

    require(within(LONG, is_named), "the change is not recorded")


def directory_now(service):
    """The command follows a change of keepers, and so renews the office's certificate."""
    require((listed := kedge("directory", "--dir", service.office, "--timeout", LONG)).ok, listed)
    return listed.json


def heard(service):
    """What the leader says of the keepers, or {} while there is none."""
    replicas = [name for name in service.names if service.role(name) in ("replica", "spare")]
    said = (service.status(name).get("keepers") for name in filter(service.is_running, replicas))
    return next(filter(None, said), {})


def says(service, name, words):
    """Waits until the node's status gives these words as its reason."""
    return within(LONG, lambda: words in (service.status(name).get("message") or ""))


def copy_machines(service, folder, *names):
    """Stops the nodes, and copies their keys and data. Gives the function that puts them back."""
    service.stop(*names)
    for name in names:
        shutil.copytree(service.node(name), folder / name)
    service.start(*names)
    require(service.opens(LONG), "the service did not reopen")

    def put_back(part=""):
        service.kill(*names)
        for name in names:
            shutil.rmtree(service.node(name) / part)
            shutil.copytree(folder / name / part, service.node(name) / part)

    return put_back


def clone_of(site, service, name):
    """A copy of a stopped replica, which listens on another port and calls the same keepers."""
    office = site.dir / "clone"
    others = shutil.ignore_patterns(*(other for other in service.names if other != name))
    shutil.copytree(service.office, office, ignore=others)
    clone = site.machines(office, [name])
    settings = clone.node(name) / "node.toml"
    listen = 'listen = "127.0.0.1:{}"'.format
    text = settings.read_text().replace(listen(service.ports[name]), listen(clone.ports[name]))
    settings.write_text(text)
    return clone


@contextmanager
def paying(service, with_ids=True):
    """Pays without a pause. Gives the function that waits for so many more acknowledgements."""
    done, size = threading.Event(), 20

    def pay():
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            rows = [payment(f"load-{number}-{row}")["payments"][0] for row in range(size)]
            request = {"payments": rows}
            if not with_ids:
                request |= {"channel": "load", "sequence": number + 1}
                for row in rows:
                    del row["id"]
            status, reply = service.ask("/v1/payments", request, seconds=LONG)
            require(status == 200, f"a payment failed: {reply}")
            service.paid, service.seqno = service.paid + size, reply["results"][-1]["seqno"]

    def go_on(count=size):
        goal = service.paid + size + count
        require(within(LONG, lambda: bank.done() or service.paid >= goal), "payments stopped")

    with ThreadPoolExecutor(1) as pool:
        bank = pool.submit(pay)
        try:
            go_on()
            yield go_on
        finally:
            done.set()
        bank.result()
