"""A client believes only what it has verified, and says that nothing was applied only if so."""

import pytest

from kedge import KedgeError, Payment, Refused
from rigs.bank_programs import Desk
from rigs.desk import ONE
from rigs.liars import lying, stolen
from rigs.service import LONG, THREE, kedge, require, within

FORGED = {"message": "forged", "expected": 2, "after": 0, "epoch": 1}


@pytest.mark.parametrize(
    ("status", "code"), [(409, "sequence_conflict"), (403, "recovering"), (403, "unknown_key")]
)
def test_a_strangers_refusal_is_not_passed_on(site, status, code):
    service = site.service(names=["replica1"])
    desk = Desk(service, site.dir / "desk")
    service.kill()
    require(kedge("key", "new", site.dir / "stranger").ok, "no key")
    files = site.dir / "stranger.pem", site.dir / "stranger.key"
    with lying(*files, lambda *_: (status, {"error": FORGED | {"code": code}})) as url:
        desk.urls.insert(0, url)
        assert desk.run("transactions", timeout=1).json["error"]["code"] == "unavailable"
        with desk.client(patience=1) as bank, pytest.raises(KedgeError) as raised:
            bank.channel("gateway", sequence=0).pay([Payment("A", "B", 1, "EUR")])
        assert not isinstance(raised.value, Refused)


def test_a_mirrors_refusal_of_a_write_is_not_passed_on(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, writes = Desk(service, site.dir / "desk", THREE), []

    def answer(method, path):
        if method == "GET":
            return service.call("mirror1", path)
        writes.append(path)
        return 409, {"error": FORGED | {"code": "sequence_conflict"}}

    with lying(*stolen(service, "mirror1", site.dir), answer) as url:
        # A liar that is slow to answer may be passed over before it is sent the write.
        while not writes:
            with desk.client(urls=[url]) as bank:
                assert bank.channel("gateway", 0).pay([Payment("A", "B", 1, "EUR")])[0].settled
    assert service.balance() == 1


def test_a_revoked_mirrors_refusal_of_a_write_is_not_passed_on(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, files = Desk(service, site.dir / "desk", THREE), stolen(service, "mirror1", site.dir)
    require(within(LONG, lambda: service.is_current("mirror1")), "the mirror does not follow")
    answers = {}

    def answer(method, path):
        if method != "GET":
            return 409, {"error": FORGED | {"code": "sequence_conflict"}}
        if (given := service.call("mirror1", path))[0] == 200:
            answers[path.partition("?")[0]] = given
        return answers.get(path.partition("?")[0], given)

    with lying(*files, answer) as url:
        with desk.client(urls=[url]) as bank:
            bank.account("B")
        service.operate("mirror", "revoke", "mirror1")
        service.kill()
        desk.urls = [url]
        with desk.client(patience=2) as bank, pytest.raises(KedgeError) as raised:
            bank.channel("gateway", sequence=0).pay([Payment("A", "B", 1, "EUR")])
        assert not isinstance(raised.value, Refused)
        done = desk.run("pay", *ONE, "--id", "invoice 7", timeout=2)
        assert done.json["error"]["code"] == "outcome_unknown"


def test_a_change_that_gets_no_answer_is_not_said_to_have_applied_nothing(site):
    service = site.service()
    service.kill(*(down := service.keepers[1:]))
    done = kedge("policy", "--recover-after", "1h", "--timeout", 3, "--dir", service.office)
    service.start(*down)
    is_set = service.ask("/v1/directory", caller="operator")[1].get("recover_after_ms")
    assert not is_set or done.json["error"]["code"] == "outcome_unknown"


def test_a_revoked_mirrors_key_gives_no_balance(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, files, asked = (
        Desk(service, site.dir / "desk", THREE),
        stolen(service, "mirror1", site.dir),
        [],
    )
    service.operate("mirror", "revoke", "mirror1")

    def answer(_, path):
        asked.append(path)
        status, reply = service.ask(path)
        return status, reply | ({"balance": 777} if "balance" in reply else {})

    with lying(*files, answer) as url, desk.client(urls=[url], trust_mirrors=True) as bank:
        assert bank.account("B").balance == 0
    assert asked
