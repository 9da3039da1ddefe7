"""Backups as they really come: cut, piled up, linked, or handled by other systems."""

import re
import shutil

from rigs.operators import await_evidence
from rigs.service import expect, open_segment, require


def test_snapshot_newer_than_the_ledger(site):
    """A sound snapshot proves that the ledger went further: use it, or tell the operator."""
    service = site.service()
    service.pay(1250)
    backup = service.back_up(site.dir / "backup", "reach")
    service.pay(2500)
    await_evidence(service, "replica1")
    later = service.back_up(site.dir / "later")
    shutil.copytree(later / "snapshots", backup / "snapshots", dirs_exist_ok=True)
    newest = int(max(backup.glob("snapshots/*.snapshot")).stem)
    require(newest > 2000, "no later snapshot was made")
    outcomes = {command: service.offline(command, backup) for command in ("rehearse", "audit")}
    service.restore(backup)
    outcomes["recover"] = service.recover_as_advised()
    silent = [
        f"{command}: {outcome}"
        for command, outcome in outcomes.items()
        if outcome.json.get("seqno", 0) < newest and not outcome.names(newest)
    ]
    expect(not silent, f"the snapshot at seqno {newest} to be used or named", "; ".join(silent))


def test_backup_with_a_cut_open_segment(site):
    """An interrupted copy leaves half a frame. An audit must not pass over that in silence."""
    service = site.service(snapshot_every=10_000)
    service.pay(5000)
    backup = service.back_up(site.dir / "backup")
    whole = service.offline("audit", backup)
    require(whole.ok, f"a sound backup: {whole}")
    segment = open_segment(backup)
    content = segment.read_bytes()
    segment.write_bytes(content[: len(content) * 47 // 100])
    audit = service.offline("audit", backup)
    expect(
        audit.names(segment.name),
        f"a refusal or a warning that names the file, which held {whole.json['seqno']} seqnos",
        audit,
    )


def test_backups_piled_in_one_folder(site):
    """A copy that never deletes keeps old open segments, which must not hide the newer ledger."""
    service, backup = site.service(), site.dir / "backup"
    for _ in range(3):
        service.pay(1750)
        service.back_up(backup)
    leftovers = sorted(backup.glob("ledger/*-open-*"))[:-1]
    service.restore(backup)
    recovery = service.recover_as_advised()
    expect(
        service.balance() == service.paid
        if recovery.ok
        else any(recovery.names(path.name) for path in leftovers),
        f"all {service.paid} payments, or a refusal that names a leftover and offers no loss",
        recovery,
    )


def test_backup_of_a_linked_ledger(site):
    """Where `ledger/` is a link, `rsync -a` copies only the link. The drill must say so."""
    service, second_disk = site.service(), site.dir / "second-disk"
    service.stop("replica1")
    ledger = service.data("replica1") / "ledger"
    ledger.rename(second_disk)
    ledger.symlink_to(second_disk)
    service.start("replica1")
    service.pay(2500)
    backup = service.back_up(site.dir / "backup", "reach")
    require((backup / "ledger").is_symlink(), "the copy followed the link")
    drill = service.offline("rehearse", backup)
    expect(
        drill.names(second_disk) or re.search(r"sym(bolic )?link|is a link", drill.text),
        "a refusal or a warning that the backup's ledger is a link, or that says where it leads",
        f"{drill}, from a backup that holds no segment",
    )


def test_old_and_new_certificate_in_one_file(site):
    """A file with both certificates must work, or be refused for holding more than one."""
    service = site.service()
    service.pay(500)
    old = service.identity.read_text()
    require(service.recover().ok, "a plain recovery failed")
    service.pay(500)
    backup = service.back_up(site.dir / "backup", "reach")
    service.identity.write_text(old + service.identity.read_text())
    drill = service.offline("rehearse", backup)
    several = r"bundle|(\b2|two|several|multiple|than one|second|first|exactly one) (\w+ )?certif"
    says_several = re.search(several, drill.text.lower())
    expect(
        drill.json["seqno"] >= service.seqno if drill.ok else says_several,
        "the newest state, or a refusal that says that the file holds several certificates",
        drill,
    )


def test_backup_with_macos_companions(site):
    """A backup that has passed through a Mac has a `._NAME` beside each file, and is as sound."""
    service = site.service()
    service.pay(2500)
    await_evidence(service, "replica1")
    backup = service.back_up(site.dir / "backup")
    clean, snapshots = service.offline("audit", backup), list(backup.glob("snapshots/*.snapshot"))
    require(clean.ok and snapshots, f"a sound backup with snapshots: {clean}")
    for path in snapshots:
        path.with_name(f"._{path.name}").write_bytes(b"\0\5\26\7\0\2\0\0".ljust(4096, b"\0"))
    audit = service.offline("audit", backup)
    expect(
        audit.ok and audit.json["state_digest"] == clean.json["state_digest"],
        "the same verdict and state as without the companions",
        audit,
    )
