"""A client soon stops believing a thief of a key that has been revoked or retired."""

import time
from contextlib import suppress
from urllib.parse import urlsplit

from kedge import KedgeError
from rigs.bank_programs import Desk
from rigs.liars import lying, stolen
from rigs.service import KEEPERS, LONG, THREE, require, within


def forged(service, name):
    """Answers as that node last did, but with a false balance."""
    answers = {}

    def answer(_, path):
        status, reply = service.call(name, path)
        if status == 200:
            answers[urlsplit(path).path] = reply | ({"balance": 777} if "balance" in reply else {})
        return 200, answers.get(urlsplit(path).path, {})

    return answer


def balance(bank):
    with suppress(KedgeError):
        return bank.account("B").balance
    return None


def misled(site, desk, url):
    """A client that reads at `url`. One that finds it slow moves on, so it takes several."""

    def attempt():
        bank = site.enter_context(desk.client(urls=[url], trust_mirrors=True))
        return balance(bank) == 777 and bank

    require(bank := within(LONG, attempt), "the stolen key was not used")
    return bank


def test_a_keeper_ends_the_use_of_a_retired_replicas_key(site):
    service = site.service(names=(*THREE, *KEEPERS[:3]))
    desk, files = Desk(service, site.dir / "desk"), stolen(service, "replica1", site.dir)
    with lying(*files, forged(service, "replica1")) as url:
        misled(site, desk, url).close()
        require(within(LONG, lambda: service.recover().ok), "no recovery")
        service.kill("replica1")
        with desk.client(urls=[url]) as bank:
            assert within(LONG, lambda: balance(bank) == 0)


def test_a_mirror_that_was_revoked_a_second_ago_gives_no_balance(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, files = Desk(service, site.dir / "desk"), stolen(service, "mirror1", site.dir)
    with lying(*files, forged(service, "mirror1")) as url:
        bank = misled(site, desk, url)
        service.operate("mirror", "revoke", "mirror1")
        time.sleep(1)
        assert balance(bank) != 777
