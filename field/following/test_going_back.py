"""What a bank is told when the operators go back behind the identity that it followed to."""

import re
import shutil

import pytest

from kedge import Halted, Payment
from kedge.verifier import Anchor, Rejected, verify_receipt
from rigs.bank_programs import APPROVALS, Desk, go_back_to, image_of, recover_approved
from rigs.service import LONG, kedge

ONE = [Payment("A", "B", 1, "EUR")]


def test_its_halt_dates_the_loss_before_its_payment_and_a_kept_one_is_no_forgery(site):
    service = site.service(**APPROVALS)
    desk = Desk(service, site.dir / "desk")
    gateway = site.enter_context(desk.client())
    (kept,) = gateway.pay(ONE)
    shorter = image_of(service, site.dir / "shorter")
    service.pay(50)
    service.pay(1, "shows that those were committed")
    longer = image_of(service, site.dir / "longer")
    service.stop()
    machines = shutil.copytree(service.office, site.dir / "machines")
    go_back_to(service, shorter)
    (lost,), receipt = gateway.pay(ONE), gateway.receipt(kept.seqno)
    abandoned = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    desk.accept(service)
    service.stop()
    shutil.rmtree(service.office)
    shutil.copytree(machines, service.office)
    service.restore(longer)
    recover_approved(service, "--accept-loss", "--supersede", abandoned)

    told = desk.run("balance", "B").text
    with pytest.raises(Halted) as halted:
        gateway.pay(ONE)
    named = [int(re.search(r"after seqno (\d+)", it)[1]) for it in (told, str(halted.value))]
    # No source shows where the superseded identity began, so the loss may be dated before `kept`.
    assert all(after < lost.seqno for after in (*named, halted.value.loss["after"]))

    desk.accept(service)
    chain = gateway.chain(kept.seqno)
    with pytest.raises(Rejected, match="signer_abandoned"):
        verify_receipt(Anchor.from_pem(desk.identity.read_bytes()), receipt, chain)
    (files := (site.dir / "kept.chain", site.dir / "kept.receipt"))[0].write_bytes(chain)
    files[1].write_bytes(receipt)
    assert kedge("verify", "--identity", desk.identity, "--chain", *files).names("signer_abandoned")
