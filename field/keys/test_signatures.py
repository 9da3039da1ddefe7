"""Every write is signed, and a receipt shows by whom."""

import json
import random
from datetime import UTC, datetime, timedelta

from kedge import Decision, Hold, Payment, PaymentName
from kedge.verifier import Anchor, Rejected, verify_receipt
from rigs.bank_programs import Desk
from rigs.clocks import clocks_off_by
from rigs.descriptions import apply, description, edit
from rigs.iso20022 import Gateway
from rigs.operators import change, code
from rigs.service import EXEMPT, LONG, UNSIGNED, kedge, release, require, within
from rigs.tokens import KINDS, SOFTHSM, move_to_token, new_key, plug_in_token
from rigs.upgrading import restart_in_this_release

PAY = "pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR"
PLAIN = {"payments": [{"id": "plain", "from": "A", "to": "B", "amount": 1, "currency": "EUR"}]}


def directory(service):
    return service.ask("/v1/directory", caller="operator")[1]


def author(service, receipt, chain=None):
    """Who signed, or the refusal's code, on which both verifiers agree."""
    files = [service.office / "receipt", service.office / "chain"]
    for file, content in zip(files, (receipt, chain or b""), strict=True):
        file.write_bytes(content)
    flags = ["--chain", files[1]] if chain else []
    done = kedge("verify", "--identity", service.identity, *flags, files[0])
    try:
        anchor = Anchor.from_pem(service.identity.read_bytes())
        said = verify_receipt(anchor, receipt, chain).signed_by
    except Rejected as why:
        said = why.code
    assert said == (done.json["signed_by"] if done.ok else code(done)), done
    return said


def exempt(service):
    status = kedge("status", "--dir", service.office).json
    assert all(name in status["verdict"] for name in status["unsigned"]), status
    return status["unsigned"]


def test_every_kind_of_key_pays_from_a_file_and_from_a_token(site, monkeypatch):
    plug_in_token(site, monkeypatch)
    service = site.service()
    for kind in KINDS:
        new_key(stem := service.office / kind, kind)
        before = set(directory(service)["banks"]["bank"])
        service.operate("key", "add", "--bank", "bank", f"{stem}.pem")
        (key,) = set(directory(service)["banks"]["bank"]) - before
        desk = Desk(service, site.dir / kind, caller=kind)
        with desk.client() as bank:
            assert bank.pay([Payment("A", "B", 1, "EUR", id=f"{kind} python")])[0].settled
            assert (done := desk.run(*PAY, "--id", f"{kind} file")).ok, done
        move_to_token(stem)
        token = "--pkcs11", SOFTHSM, "--pin-file", "pin", "--cert", f"{stem}.pem"
        done = kedge(*PAY, "--id", f"{kind} token", "--dir", service.office, *token)
        assert done.ok, done
        with Desk(service, site.dir / f"{kind} reader").client() as reader:
            for paid in reader.payments([f"{kind} {way}" for way in ("python", "file", "token")]):
                assert paid["signed_by"] == author(service, reader.receipt(paid["seqno"])) == key


def test_a_receipt_shows_its_author_after_his_key_is_revoked_and_the_service_recovered(site):
    # Its first payment has no author.
    service = site.service(**EXEMPT)
    (unsigned,) = service.ask("/v1/payments", PLAIN, headers=UNSIGNED)[1]["results"]
    service.operate("policy", "--require-signatures", "bank")
    (key,) = directory(service)["banks"]["bank"]
    hour = Hold(3_600_000)
    with Desk(service, site.dir / "old").client() as bank:
        plain = [Payment("A", "B", 5, "EUR", f"the secret of {n}") for n in range(3)]
        paid = bank.channel("core").pay(plain)
        paid += bank.pay(
            [Payment("A", "B", 1, "EUR", id=id, hold=hour) for id in "xy"], atomic=True
        )
        paid += bank.decide([Decision("bank", "x", True), Decision("bank", "y", False)])
        parts = {"returns": PaymentName("bank", "x"), "attachment": b"\0\1", "id": "back"}
        late = datetime.now(UTC) + timedelta(hours=1, microseconds=1)
        repeat = Payment("A", "B", 1, "EUR", id="x", hold=hour)
        paid += bank.channel("core").pay(
            [repeat, Payment("B", "A", 1, "EUR", not_after=late, **parts)]
        )[1:]
        seqnos = [each.seqno for each in [*paid, bank.cancel("never")]]
        saved = {seqno: bank.receipt(seqno) for seqno in seqnos}
        assert author(service, bank.receipt(unsigned["seqno"])) is None
    assert len(saved) == 9 and b"secret of 0" not in saved[seqnos[1]]

    service.new_key("next")
    service.operate("key", "rotate", key, service.office / "next.pem")
    assert (recovered := service.recover()).ok, recovered
    with Desk(service, site.dir / "new", caller="next").client() as bank:
        for seqno, receipt in saved.items():
            assert author(service, receipt, bank.chain(seqno)) == key
            assert author(service, bank.receipt(seqno)) == key
        fresh = bank.receipt(seqnos[1])
    start = fresh.index(b"secret of 1")
    for at in random.Random(0).sample(range(start, len(fresh)), 60):
        changed = fresh[:at] + bytes([fresh[at] ^ 1 << at % 8]) + fresh[at + 1 :]
        assert author(service, changed) == "receipt_invalid", at


def test_a_ledger_whose_time_has_leapt_takes_orders_that_are_dated_by_it(site):
    with clocks_off_by("+2h"):
        # It begins by showing that an exempt bank's clock does not matter.
        service = site.service(**EXEMPT)
    desk = Desk(service, site.dir / "desk")
    assert desk.run(*PAY, "--id", "exempt").ok
    service.operate("policy", "--require-signatures", "all")
    # The keepers then confirm no time for such ids.
    service.operate("policy", "--forget-ids-after", 400)
    assert code(desk.run(*PAY, "--id", "command")) == "order_untimely"
    assert desk.run(*PAY, "--id", "command", "--sign-ahead", 7200).ok
    with desk.client(sign_ahead=7200) as bank:
        assert bank.pay([Payment("A", "B", 1, "EUR", id="python")])[0].settled
    # The same settings are too large once the clocks have begun to catch up.
    assert desk.run(*PAY, "--id", "later command", "--sign-ahead", 9000).ok
    with desk.client(sign_ahead=9000) as bank:
        assert bank.pay([Payment("A", "B", 1, "EUR", id="later python")])[0].settled
    assert code(desk.run(*PAY, "--id", "too little", "--sign-ahead", 600)) == "order_untimely"
    service.operate("policy", "--allow-unsigned", "bank", "--sign-ahead", 7200)


def test_a_new_service_requires_signatures_and_two_operators_unless_it_is_told_otherwise(site):
    service = site.machines(site.dir / "office", ["replica1"])
    service.init(banks=["bank", "other"], operators_needed=None)
    service.start()
    require(service.opens(), "the service did not open")
    listed = directory(service)
    assert (listed["operators_needed"], len(listed["operator"]), exempt(service)) == (2, 3, [])
    terms = {"bank": "bank", "currency": "EUR"}
    for path, body, caller in [
        ("/v1/payments", PLAIN, "banks/bank"),
        ("/v1/accounts", {"accounts": [{"id": "A", "credit_limit": 0, **terms}]}, "operator"),
    ]:
        status, reply = service.ask(path, body, caller, headers=UNSIGNED)
        assert (status, reply["error"]["code"]) == (403, "signature_required")
    for account in "AB":
        flags = "--bank", "bank", "--currency", "EUR", "--credit-limit", 9
        service.operate("open-accounts", account, *flags)
    gateway = Gateway(site, service, "bank", agents=None)
    assert gateway.fetch("/v1/payments", json.dumps(PLAIN))[0] == 200

    alone = kedge("policy", "--allow-unsigned", "bank", "--dir", service.office)
    assert not alone.ok and exempt(service) == [], alone
    change(service, "policy", "--allow-unsigned", "bank")
    assert exempt(service) == ["bank"] and 'unsigned = ["bank"]' in description(service).read_text()
    assert service.ask("/v1/payments", PLAIN, headers=UNSIGNED)[1]["results"][0]["repeated"]
    assert apply(service).json["applied"] == []
    edit(service, 'unsigned = ["bank"]', 'unsigned = ["other"]')
    change(service, "apply")
    assert exempt(service) == ["other"]


def test_the_last_releases_programs_pay_on_an_upgraded_service_until_their_bank_must_sign(site):
    with release("0.5.0"):
        service = site.service()
    restart_in_this_release(service)
    require(within(LONG, lambda: directory(service).get("signatures")), "no format 5")
    assert exempt(service) == ["bank", "operators"]
    desk = Desk(service, site.dir / "desk")
    with release("0.5.0"):
        assert (done := desk.run(*PAY, "--id", "old")).ok, done
    assert desk.run(*PAY, "--id", "new").ok

    service.operate("policy", "--require-signatures", "bank")
    assert exempt(service) == ["operators"]
    with release("0.5.0"):
        assert (done := desk.run(*PAY, "--id", "refused")).names("sign") and not done.ok, done
    with desk.client() as bank:
        found = bank.payments(["old", "new", "refused"])
    assert [each and "signed_by" in each for each in found] == [False, True, None]
