"""Keepers that know their logs to be damaged do not vouch for each other."""

from rigs.disasters import kept_service, lose_everything
from rigs.gaps import expect_kept
from rigs.images import flip
from rigs.keepers import counts, holders
from rigs.outages import WATCH
from rigs.service import KEEPERS, LONG, known_issue, open_segment, require, within


@known_issue("two damaged keepers count again after copying from two that lag", always=False)
def test_two_damaged_keepers_do_not_call_a_short_log_whole(site):
    service = kept_service(site)
    service.pay(5, "early")
    require(within(LONG, lambda: all(counts(service, it) for it in KEEPERS)), "one does not count")
    require(within(LONG, lambda: holders(service, "early") == set(KEEPERS)), "a keeper lags")
    damaged, lagging = KEEPERS[:2], KEEPERS[3:]
    service.kill(*lagging)
    service.pay(100)
    service.kill(*damaged, "keeper3")
    lose_everything(service)
    for name in damaged:
        log = open_segment(service.data(name))
        flip(log, log.read_bytes().index(b"early"))

    service.start(*damaged, *lagging)
    within(WATCH, lambda: all(counts(service, it) for it in damaged + lagging))
    if not (recovery := service.recover()).ok:
        service.start("keeper3")
        within(WATCH, lambda: all(counts(service, it) for it in KEEPERS))
        recovery = service.recover()
    expect_kept(service, recovery, service.paid)
