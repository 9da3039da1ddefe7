"""A snapshot that the operator has kept in a backup outlasts every refresh."""

from rigs.service import LONG, expect, kedge, require, within


def test_a_refresh_removes_no_piece_while_a_pinned_snapshot_has_rotted(site):
    service = site.service(names=["replica1"], snapshot_every=100)
    data, backup = service.data("replica1"), site.dir / "backup"

    def refresh():
        return kedge("backup", "--data", data, "--to", backup)

    for _ in range(30):
        service.pay(100)
    require(within(LONG, lambda: service.snapshot_seqno("replica1") > 2800), "no snapshot")
    require(refresh().ok, "no backup")
    newest = sorted(backup.glob("snapshots/*.snapshot"))[-8:]
    pins = {it.name: it.rename(it.with_name(f"keep-{it.name}")) for it in newest}
    for _ in range(30):
        service.pay(100)
    require(within(LONG, lambda: service.snapshot_seqno("replica1") > 5800), "no snapshot")
    service.stop()
    require(not all((data / "snapshots" / name).exists() for name in pins), "none was thinned")
    sound = {pin: pin.read_bytes() for pin in pins.values()}
    for pin, content in sound.items():
        pin.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    refreshed = refresh()
    for pin, content in sound.items():
        pin.write_bytes(content)
        verdict = kedge("verify", "--identity", service.identity, pin)
        expect(verdict.ok, "it to verify once it is put back", verdict)
    expect(refreshed.ok and refreshed.names("copy_damaged"), "a warning", refreshed.text)
    expect(not (again := refresh()).names("copy_damaged"), "no more warning", again.text)
