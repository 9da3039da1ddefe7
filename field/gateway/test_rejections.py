"""A transfer that a gateway has rejected never settles."""

import pytest

from rigs.bank_programs import go_back_to, image_of
from rigs.clocks import clocks_off_by, stamp
from rigs.holds import add_payee, funds
from rigs.iso20022 import AGENTS, Gateway, agents_file, new_uetr, pacs008, pacs028, transfer
from rigs.service import LONG, expect, known_issue, require

NEW = "NEWBFRPP"


@pytest.fixture
def service(site):
    return add_payee(site.service(names=["replica1"]), limit=10**6)


def test_one_to_an_unknown_agent_stays_rejected_once_that_is_listed(site, service):
    uetrs = [new_uetr() for _ in range(100)]
    message = pacs008(*(transfer(it, payee=NEW) for it in uetrs))
    stale = Gateway(site, service, "bank")
    mended = Gateway(site, service, "bank", agents=f"{AGENTS}{NEW},other,other,EUR,\n")
    assert stale.send(message) == stale.send(message) == ["RJCT RC01"] * 100
    assert mended.send(message) == ["RJCT DS02"] * 100
    assert mended.send(pacs028(uetrs[0])) == ["RJCT DS02"]
    assert mended.send(pacs008(transfer(new_uetr(), payee=NEW))) == ["ACSC"]
    assert funds(service) == (-100, 0)


def test_one_that_was_early_or_large_stays_rejected_when_it_no_longer_is(site, service):
    day = f"<IntrBkSttlmDt>{stamp(3 * 86400)[:10]}</IntrBkSttlmDt>"
    early, large = transfer(new_uetr()).replace("<ChrgBr>", day + "<ChrgBr>"), transfer(new_uetr())
    large = large.replace("A shop", "A shop" + "x" * (8192 - len(pacs008(large).encode())))
    said = Gateway(site, service, "bank").send(pacs008(early, large, id="m10"))
    assert said == ["RJCT DT01", "RJCT FF01"]
    with clocks_off_by("+3d"):
        later = Gateway(site, service, "bank")
    assert later.send(pacs008(early, large)) == ["RJCT DS02"] * 2
    assert funds(service) == (0, 0)


def test_a_file_of_agents_that_is_cut_off_in_a_hold_is_refused(site, service):
    (file := site.dir / "message.xml").write_text(pacs008(transfer(new_uetr())))
    for rest in "", "500m":
        cut = agents_file(site, AGENTS.removesuffix("1h\n") + rest)
        done = service.as_bank("pay", "--file", file, "--agents", cut, "--timeout", LONG)
        assert not done.ok and done.names("cut short")


@known_issue("a loss takes the cancellation behind a gateway's rejection")
def test_one_stays_rejected_after_a_loss(site, service):
    message = pacs008(transfer(new_uetr(), payee=NEW))
    backup = image_of(service, site.dir / "backup")
    stale = Gateway(site, service, "bank")
    require(stale.send(message) == ["RJCT RC01"], "the rejection")
    stale.kill()
    go_back_to(service, backup)
    mended = Gateway(site, service, "bank", agents=f"{AGENTS}{NEW},other,other,EUR,\n")
    said = mended.send(message)
    expect(said == ["RJCT DS02"], "RJCT DS02", said)
