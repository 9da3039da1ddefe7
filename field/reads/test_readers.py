"""A reader learns of what it read and lost, and of nothing else."""

import shutil
from datetime import UTC, datetime
from itertools import islice

import pytest

from kedge import HistoryLost, Refused
from kedge.client import CONDITIONAL
from kedge.verifier import Anchor, verify_receipt
from rigs.bank_programs import APPROVALS, Desk, go_back_to, image_of
from rigs.service import LONG, THREE, expect, kedge, known_issue, require, within


def test_an_auditor_who_reads_on_by_seqno_is_told_of_a_loss(site):
    service = site.service()
    backup = image_of(service, site.dir / "backup")
    kept = service.ask("/v1/accounts/B")[1]["as_of"]
    service.pay(50)
    start = service.seqno + 1
    go_back_to(service, backup)

    path = f"/v1/transactions?from={start}&wait=0.2"
    page = service.ask(path, caller="operator", seconds=LONG)[1]
    assert page.get("losses") == [{"after": kept, "epoch": 1}]
    service.pay(100)
    with Desk(service, site.dir / "desk", caller="operator").client() as auditor:
        for read in auditor.page, auditor.transactions, auditor.feed:
            with pytest.raises(HistoryLost) as lost:
                next(read(start))
            assert (lost.value.after, lost.value.epoch) == (kept, 1)
        identity = auditor.recoveries()[-1]["fingerprint"]
        assert next(auditor.transactions(start, reconciled=identity))["seqno"] == start
        *_, last = read_again = list(auditor.transactions(kept + 1, kinds="payments"))
        assert len(read_again) == 100
        assert list(auditor.transactions(last["seqno"] + 1, kinds="payments")) == []


def test_the_command_warns_an_auditor_who_waits_beyond_a_loss(site):
    service = site.service()
    backup = image_of(service, site.dir / "backup")
    kept = service.ask("/v1/accounts/B")[1]["as_of"]
    service.pay(50)
    start = service.seqno + 1
    go_back_to(service, backup)
    auditor = Desk(service, site.dir / "desk", caller="operator")
    done = auditor.run("transactions", "--from", start, "--wait", 1)
    expect(done.names(f"lost what came after seqno {kept}"), "a warning", done)


def test_a_long_poll_at_a_mirror_names_a_loss(site):
    service = site.service(names=(*THREE, "mirror1"))
    go_back_to(service, image_of(service, site.dir / "backup"))
    shutil.copy(service.identity, service.node("mirror1") / "service.pem")
    service.pay(5)
    path = f"/v1/transactions?from={service.seqno + 1}&wait=0.2"
    require(within(LONG, lambda: service.is_current("mirror1")), "the mirror does not follow")
    with Desk(service, site.dir / "desk", ["mirror1"], "operator").client(
        trust_mirrors=True
    ) as auditor:
        assert auditor.call(path).json().get("losses")
        with pytest.raises(HistoryLost):
            auditor.page(service.seqno + 1, wait=0.2)


def test_an_auditor_is_told_of_a_loss_whose_epoch_it_has_reconciled_before(site):
    """The second recovery goes back behind the first."""
    service = site.service()
    backup, first = image_of(service, site.dir / "backup"), service.identity.read_bytes()
    go_back_to(service, backup)
    service.pay(50)
    start, (abandoned,) = service.seqno + 1, service.ask("/v1/recoveries")[1]["recoveries"]
    service.identity.write_bytes(first)
    shutil.rmtree(service.office / "service.opening")
    go_back_to(service, backup)
    service.pay(100)
    with Desk(service, site.dir / "desk", caller="operator").client() as auditor:
        require([each["epoch"] for each in auditor.recoveries()] == [1], "another epoch")
        with pytest.raises(HistoryLost):
            auditor.page(start, reconciled=abandoned["fingerprint"])


def test_a_reader_that_has_followed_a_loss_goes_on_after_a_second_page(site, monkeypatch):
    monkeypatch.setattr("kedge.client.PAGE", 10)
    service, seqnos = site.service(**APPROVALS), [0]
    service.pay(5)
    with Desk(service, site.dir / "desk").client() as bank:
        seqnos += (each["seqno"] for each in bank.transactions())
        go_back_to(service, image_of(service, site.dir / "backup"))
        for _ in range(3):
            service.pay(25)
            seqnos += (each["seqno"] for each in bank.transactions(seqnos[-1] + 1))
    assert len(set(seqnos[1:])) == len(seqnos[1:]) == 80


def test_receipts_outlast_a_loss(site):
    service = site.service()
    service.pay(1)
    kept, backup = service.seqno, image_of(service, site.dir / "backup")
    service.pay(50)
    lost, desk = service.seqno, Desk(service, site.dir / "desk")

    def save(seqno, name, *flags):
        require(desk.run("receipt", seqno, "--out", desk.dir / name, *flags).ok, "no receipt")
        return (desk.dir / name).read_bytes()

    receipt, evidence = save(kept, "kept"), save(lost, "lost")
    go_back_to(service, backup)
    desk.accept(service)
    service.pay(50)

    assert save(lost, "lost") != evidence
    assert evidence in [path.read_bytes() for path in desk.dir.iterdir()]
    chain, anchor = save(kept, "chain", "--chain"), Anchor.from_pem(desk.identity.read_bytes())
    assert verify_receipt(anchor, receipt, chain).seqno == kept
    files = "--identity", desk.identity, "--chain", desk.dir / "chain", desk.dir / "kept"
    assert kedge("verify", *files).ok


def test_a_reference_is_found_by_its_very_bytes_or_refused(site):
    service, reference = site.service(names=["replica1"]), "Ж" * 512
    service.pay(1, "M\ufffdller")
    service.pay(1, reference)
    assert service.ask("/v1/transactions?reference=M%FCller")[0] == 400
    found = service.as_bank("transactions", "--reference", reference).json
    assert [each["seqno"] for each in found["transactions"]] == [service.seqno]
    assert service.as_bank("receipt", service.seqno, "--out", site.dir / "M\udcfcller").ok
    assert service.as_bank("statement", "B", "--csv", site.dir / "M\udcfcller.csv").ok


def test_a_repeated_acknowledgement_has_its_checkpoint(site):
    service = site.service()
    go_back_to(service, image_of(service, site.dir / "backup"))
    with Desk(service, site.dir / "desk").client() as bank:
        assert all(bank.call("/v1/recoveries/1/acknowledge", {}).checkpoint for _ in range(2))


@known_issue("a reader that stores a seqno is told of a loss that cost it nothing")
def test_a_restarted_reader_that_lost_nothing_goes_on_by_seqno(site):
    service = site.service(**APPROVALS)
    desk = Desk(service, site.dir / "desk")
    require(desk.pay("command") == "settled", "no payment")
    go_back_to(service, image_of(service, site.dir / "backup"))
    service.pay(5)
    desk.accept(service)
    with desk.client() as bank:
        *_, last = bank.transactions()
    done = desk.run("transactions", "--from", last["seqno"] + 1)
    expect(done.ok, "a page", done)


@pytest.mark.parametrize("length", [17_000, 60_000])
def test_a_head_that_is_too_long_gets_an_error_body(site, length):
    service = site.service(names=["replica1"])
    desk = Desk(service, site.dir / "desk")
    with desk.client() as bank, pytest.raises(Refused) as refused:
        bank.call("/v1/accounts?after=" + "x" * length)
    assert (refused.value.status, refused.value.code) == (431, "too_large")
    status, reply = service.ask("/v1/payments", {"channel": "c"}, headers={"Note": "x" * length})
    assert (status, reply["error"]["code"]) == (431, "too_large")


@pytest.mark.parametrize("paid_since", [300, 2], ids=["in_a_snapshot", "in_the_log"])
def test_a_closed_replica_gives_its_status_to_the_keys_that_it_last_knew(site, paid_since):
    service = site.service(snapshot_every=200)
    service.operate("key", "add", "--auditor", service.new_key("former"))
    service.pay(250)
    service.operate("key", "add", "--auditor", service.new_key("monitor"))
    service.operate("key", "revoke", service.office / "former.pem")
    service.pay(paid_since)
    require(service.opens(LONG), "the replicas are not level")
    service.kill()
    service.start("replica1")

    # It has its directory once it has restored its state, and so knows its epoch.
    require(within(LONG, lambda: service.status("replica1").get("epoch") is not None), "no state")
    for path in "/v1/status", "/metrics":
        status, reply = service.call("replica1", path, caller="former")
        assert (status, list(reply)) == (503, ["error"])
    for caller in "banks/bank", "monitor":
        assert service.call("replica1", "/v1/status", caller=caller)[0] == 200


def test_a_feed_whose_time_has_passed_does_not_spin(site, monkeypatch):
    monkeypatch.setattr("kedge.client.FEED_WAIT", 0.5)
    service = site.service(names=["replica1"])
    service.pay(1)
    until = datetime.now(UTC)
    require(within(LONG, lambda: service.try_to_pay() and datetime.now(UTC) > until), "no payment")
    with Desk(service, site.dir / "desk").client() as bank:
        began = datetime.now(UTC)
        assert not list(islice(bank.feed(until=until), 5))[-1].transactions
    assert (datetime.now(UTC) - began).total_seconds() >= 1


def test_python_sends_a_precondition_wherever_the_api_takes_one():
    paths = kedge("openapi").json["paths"]
    taking = {path for path in paths if "Kedge-Precondition" in str(paths[path].get("post"))}
    assert taking == set(CONDITIONAL)
