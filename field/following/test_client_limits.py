"""Known issues in which two cases need different answers, and give a client the same bytes."""

from contextlib import suppress

from kedge import HistoryLost
from rigs.bank_programs import APPROVALS, Desk, go_back_to, image_of
from rigs.service import expect, known_issue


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
