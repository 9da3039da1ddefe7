"""`kedge lost --after --recovery` when the office has the notes of several recoveries."""

import re
import shutil

import pytest

from rigs.operators import kept, loss_after, settle
from rigs.outages import repeat_until_done
from rigs.service import LONG, THREE, expect, kedge, require


@pytest.mark.parametrize("which", ["control", "abandoned"])
def test_the_note_of_an_abandoned_recovery(site, which):
    service = site.service()
    service.pay(100)
    settle(service)
    backup, first = site.dir / "backup", shutil.copy(service.identity, site.dir / "first.pem")
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    service.pay(300, "LOST")
    settle(service)
    service.stop(THREE[2])
    returns = shutil.copytree(service.data(THREE[2]), site.dir / "returns")
    service.start(THREE[2])
    settle(service)
    abandoned = service.recover()
    require(abandoned.ok, abandoned)
    service.stop()
    shutil.rmtree(service.office / "service.opening", ignore_errors=True)
    shutil.copy(first, service.identity)
    service.restore(backup)
    offer = re.search(
        r"--accept-loss-after (\d+)",
        service.recover("--supersede", abandoned.json["fingerprint"]).text,
    )
    recovery = service.recover(
        "--supersede", abandoned.json["fingerprint"], "--accept-loss-after", offer[1]
    )
    require(recovery.ok and kept(service) == 100, recovery)
    name = (recovery if which == "control" else abandoned).json["fingerprint"][:16]
    note = service.office / f"service.recovery-{name}.json"
    lost = kedge("lost", "--data", returns, "--after", loss_after(recovery), "--recovery", note)
    expect(
        not lost.ok or lost.text.count("LOST") == 300, "300 listed, or a refusal", lost.text[:200]
    )


def test_a_disk_that_missed_two_recoveries_is_held_against_the_first(site):
    service, backup = site.service(), site.dir / "backup"
    service.pay(100)
    settle(service)
    repeat_until_done(kedge, "backup", "--data", service.data(THREE[0]), "--to", backup)
    service.pay(300, "LOST")
    settle(service)
    service.stop()
    returns = shutil.copytree(service.data(THREE[2]), site.dir / "returns")
    service.restore(backup)
    require((first := service.recover_as_advised()).ok, first)
    service.pay(500)
    settle(service)
    require((second := service.recover()).ok, second)
    after = service.ask("/v1/recoveries", seconds=LONG)[1]["recoveries"][-1]["last"]
    words = ["lost", "--data", returns, "--after", after, "--recovery"]

    lost = kedge(*words, service.office)
    expect(lost.ok and lost.text.count("LOST") == 300, "its 300 payments", lost.text[:200])
    note = service.office / f"service.recovery-{second.json['fingerprint'][:16]}.json"
    expect(not kedge(*words, note).ok, "a refusal of the later note", "a clean bill")


def test_a_log_between_two_recoveries_from_one_backup_is_listed(site):
    service, backup = site.service(names=["replica1"]), site.dir / "backup"
    service.pay(100)
    settle(service)
    service.stop()
    repeat_until_done(kedge, "backup", "--data", service.data("replica1"), "--to", backup)

    def recover_onto(name):
        service.kill()
        service.lose_keepers()
        service.prepare(name)
        service.names = [name]
        shutil.copytree(backup, service.data(name), dirs_exist_ok=True)
        service.start()
        require((recovery := service.recover_as_advised()).ok, recovery)
        return loss_after(recovery)

    recover_onto("spare1")
    service.pay(300, "LOST")
    words = ["--after", recover_onto("spare2"), "--recovery", service.office]
    lost = kedge("lost", "--data", service.data("spare1"), *words)
    rows = [row for row in lost.json["transactions"] if row.get("reference") == "LOST"]
    expect(len(rows) == 300, "its 300 payments", (len(rows), str(lost)))
