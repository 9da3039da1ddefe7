"""Banks that go on paying through a disaster, and what the ledger then holds of their payments."""

import itertools
import json
import threading

from kedge import Halted, OutcomeUnknown, Payment, Unavailable
from rigs.bank_programs import Desk
from rigs.service import LONG, within

audits = itertools.count()


class Bank:
    """A gateway that pays until it is closed. After a halt it waits to be started again."""

    def __init__(self, service, folder, key, account):
        self.desk = Desk(service, folder, caller=key)
        self.account, self.told, self.last_error = account, {}, None
        self._numbers, self._closing = itertools.count(), threading.Event()
        self.start()

    def start(self):
        self.halt, self._thread = None, threading.Thread(target=self._pay)
        self._thread.start()

    def close(self):
        self._closing.set()
        self._thread.join()

    def pays_or_halts(self):
        before = len(self.told)
        return within(LONG, lambda: self.halt or len(self.told) > before + 1)

    def checkpoint(self):
        """The last seqno that it had been told of when it halted."""
        self._thread.join()
        return json.loads((self.desk.dir / "service.pem.state").read_text())["checkpoint"]["seqno"]

    def _pay(self):
        with self.desk.client(patience=2) as client:
            channel = reference = None
            while not self._closing.wait(0.01):
                reference = reference or f"{self.account} {next(self._numbers)}"
                try:
                    channel = channel or client.channel(self.account)
                    (outcome,) = channel.pay([Payment(self.account, "B", 1, "EUR", reference)])
                    self.told[reference], reference = outcome.seqno, None
                except (Unavailable, OutcomeUnknown) as error:
                    self.last_error = error
                except Halted as halt:
                    self.halt = halt
                    return


def ledger(service, caller="operator"):
    """Each payment's reference, with its seqnos."""
    desk, found = Desk(service, service.office.parent / f"audit{next(audits)}", caller=caller), {}
    with desk.client() as operator:
        for each in operator.transactions():
            found.setdefault(each.get("reference"), []).append(each["seqno"])
    return found
