"""What a recovery says of the banks is so."""

import json
from contextlib import suppress
from signal import SIGCONT, SIGSTOP
from subprocess import TimeoutExpired

from rigs.desk import ONE, Desk
from rigs.operators import add_clean_machines, is_lossless, settle
from rigs.outages import begin_recovery, leader_first, lose_disks
from rigs.service import HUNG, LONG, expect, require, within


def test_a_dry_run_does_not_call_a_lost_payment_found(isolated_site):
    service, network = isolated_site.service(), isolated_site.network
    desk = Desk(isolated_site, service)
    require((paid := desk.pay(*ONE)).ok, paid)
    service.pay(1)
    settle(service)
    *lost, survivor = leader_first(service)
    network.cut(service.ports_of(survivor), service.ports_of(*lost))
    service.signal(SIGSTOP, *lost)
    require(within(LONG, lambda: service.call(survivor, "/v1/accounts/B")[0] != 200), "it serves")
    service.recover("--dry-run")
    for _ in range(3):
        url = f"https://127.0.0.1:{service.ports[survivor]}"
        desk.start("accounts", "--timeout", 1, url=url).outcome()

    with network.out_of_clients_reach(service.ports_of(survivor)):
        service.signal(SIGCONT, *lost)
        require((paid := desk.pay(*ONE, "--reference", "lost")).ok, paid)
        service.kill(*lost)
    service.lose_keepers()
    add_clean_machines(service)
    dry_run = service.recover("--dry-run").json
    banks = dry_run.get("error", dry_run).get("banks", [])
    expect(not any(bank.get("found") for bank in banks), "no word that it was found", banks)


def test_a_lossless_recovery_does_not_say_that_banks_will_not_follow(site, service):
    service.pay(100)
    settle(service)
    service.lose_keepers()
    lose_disks(service, "replica2", "replica3")
    last = within(LONG, lambda: service.recover("--dry-run").json.get("error", {}).get("last"))
    run, notes = begin_recovery(site, service, "--accept-loss-after", str(last)), {}

    def has_ended():
        for note in service.office.glob("service.recovery-*.json"):
            with suppress(FileNotFoundError):
                if json.loads(text := note.read_text()).get("unreported"):
                    notes[note] = text
        with suppress(TimeoutExpired):
            require(run.wait(0.002) == 0, "the first recovery failed")
            return True

    require(any(has_ended() for _ in range(HUNG * 500)), "the first recovery hangs")
    service.needs_last_resort = False
    for note, text in notes.items():  # As the run leaves them, if it dies just before it reports.
        note.write_text(text)
    desk = Desk(site, service)
    for _ in range(2):
        require((paid := desk.pay(*ONE)).ok, paid)
    service.pay(1000)
    settle(service)

    for flags in (["--dry-run"], []):
        require((recovery := service.recover(*flags)).ok, recovery)
        expect(recovery.json["following"] != "by_hand", "banks to follow", recovery.text)
    is_told = recovery.names("still has the certificate") and recovery.names("accepted a loss")
    expect(is_told, "what the first run never said", recovery.json["warnings"])


def test_a_dry_run_offers_no_loss_for_machines_that_answer_a_second_late(site):
    service = site.service(proxied=True)
    service.pay(10)
    settle(service)
    for name in (*leader_first(service)[1:], *service.keepers[1:]):
        service.links[name].delay = 0.25
    dry_run = service.recover("--dry-run")
    expect(is_lossless(dry_run), "no loss", dry_run)
