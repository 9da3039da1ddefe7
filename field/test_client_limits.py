"""Known issues in which two cases need different answers, and give a client the same bytes."""

import shutil
from contextlib import suppress
from urllib.parse import urlsplit

import pytest
from bank_programs import APPROVALS, Desk, go_back_to, image_of
from desk import ONE, a_week_later, advice, expect_paid, payment_file, use_up_channels
from desk import Desk as Clerk
from rig import LONG, THREE, expect, known_issue, release, require, within
from test_client_doubts import lying, stolen

from kedge import HistoryLost, KedgeError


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
        bank = site.enter_context(desk.client(urls=[url]))
        return balance(bank) == 777 and bank

    require(bank := within(LONG, attempt), "the stolen key was not used")
    return bank


@known_issue("a client that has not followed a recovery believes the retired identity")
def test_a_retired_replicas_key_gives_no_balance(site):
    service = site.service()
    desk, files = Desk(service, site.dir / "desk"), stolen(service, "replica1", site.dir)
    with lying(*files, forged(service, "replica1")) as url:
        misled(site, desk, url).close()
        require(within(LONG, lambda: service.recover().ok), "no recovery")
        service.kill()
        with desk.client(urls=[url], patience=5) as bank:
            expect((told := balance(bank)) is None, "no answer", told)


@known_issue("a revoked mirror is believed for a minute on a connection that was open")
def test_a_mirror_that_has_just_been_revoked_gives_no_balance(site):
    service = site.service(names=(*THREE, "mirror1"))
    desk, files = Desk(service, site.dir / "desk"), stolen(service, "mirror1", site.dir)
    with lying(*files, forged(service, "mirror1")) as url:
        bank = misled(site, desk, url)
        service.operate("mirror", "revoke", "mirror1")
        expect((told := balance(bank)) != 777, "the true balance, or none", told)


@known_issue("a bank's acknowledgement lets all its readers by seqno pass the loss")
def test_a_second_reader_by_seqno_is_told_of_a_loss_that_the_first_has_acknowledged(site):
    service = site.service(**APPROVALS)
    backup = image_of(service, site.dir / "backup")
    service.pay(5)
    start = service.seqno + 1
    go_back_to(service, backup)
    service.pay(20)
    with Desk(service, site.dir / "desk").client() as bank:
        bank.acknowledge(1)
        with suppress(HistoryLost):
            expect(False, "history_lost", len(bank.page(start).transactions))


@known_issue("a number that the caller chose has no check")
def test_a_chosen_number_that_is_repeated_on_another_channel(service, desk):
    require(desk.pay(*ONE, "--sequence", 1, "--channel", "north").ok, "the payment")
    desk.pay(*ONE, "--sequence", 1, "--channel", "nroth")
    expect_paid(service, 1)


@known_issue("a bank with all its channels and no lane must number its payments")
def test_a_single_payment_of_a_bank_with_all_its_channels(service, desk):
    use_up_channels(service)
    expect((done := desk.pay(*ONE, "--channel", "gateway1")).ok, "a payment", done)


@known_issue("a number that the caller chose may be another payment's after a loss")
def test_a_chosen_number_after_a_loss(site):
    service, words = site.service(), (*ONE, "--sequence", 1, "--channel", "desk")
    backup = image_of(service, site.dir / "backup")
    require(Clerk(site, service).pay(*words).ok, "the payment that is lost")
    go_back_to(service, backup)
    desk = Clerk(site, service, "new")
    require(desk.pay(*words).ok, "an equal one, under the channel's next number")
    expect_paid(service, 1 + desk.pay(*words).ok)


SAME_EPOCH = known_issue("a rollback of every disk frees a lane's numbers within one epoch")


@pytest.mark.parametrize("is_recovered", [True, pytest.param(False, marks=SAME_EPOCH)])
def test_a_printed_number_after_a_rollback_of_every_disk(site, is_recovered):
    """The desk's folder goes back too. A recovery, as advised, gives it a new lane."""
    service = site.service()
    desk = Clerk(site, service)
    require(desk.pay(*ONE).ok, "a lane")
    service.stop()
    for name in THREE:
        shutil.copytree(service.node(name), site.dir / name)
    shutil.copytree(desk.dir, site.dir / "image")
    service.start()
    lost = advice(desk.pay(*ONE).text)
    service.stop()
    for name in THREE:
        shutil.rmtree(service.node(name))
        shutil.copytree(site.dir / name, service.node(name))
    shutil.copytree(site.dir / "image", desk.dir, dirs_exist_ok=True)
    service.start()
    require(service.opens(LONG), "the images do not open")
    require(not is_recovered or within(LONG, lambda: service.recover().ok), "no recovery")
    require((new := desk.pay(*ONE)).ok, new)
    expect_paid(service, 2 + desk.pay(*ONE, *lost).ok)


@known_issue("one number in 97 with several wrong digits passes its check")
def test_a_number_with_several_wrong_digits(service, desk):
    lane, rest = divmod(desk.pay(*ONE).json["sequence"], 10**7)
    # The check is modulo 97.
    typed = (lane + (97 if lane < 500_000_000 else -97)) * 10**7 + rest
    desk.pay(*ONE, "--sequence", typed)
    expect_paid(service, 1)


@known_issue("after five days only the very same file is known")
@pytest.mark.parametrize(
    ("sender", "flags", "rows"),
    [("0.3.0", (), "ba"), ("0.3.0", ("--channel", "desk"), "ab"), ("0.1.0", (), "ab")],
    ids=["sorted", "named", "0.1.0"],
)
def test_a_file_that_comes_back_a_week_later(site, sender, flags, rows):
    with release("0.3.0"):
        service = site.service(names=["replica1"])
    with release(sender):
        desk, first = Clerk(site, service), payment_file(site.dir / "first.csv", "ab")
        require(desk.pay("--file", first, *flags).ok, "the first run")
    with a_week_later(service):
        before = service.balance()
        desk.pay("--file", payment_file(site.dir / "second.csv", rows))
        expect_paid(service, before)
