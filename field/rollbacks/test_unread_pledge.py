"""A note that guards against a rollback is not absent because it cannot be read."""

from rigs.service import LONG, expect, within


def test_a_replica_does_not_start_while_its_pledge_cannot_be_read(service):
    service.pay(1)
    service.kill()
    pledge = service.node("replica1") / "pledge"
    sound = pledge.rename(pledge.with_name("sound"))
    pledge.symlink_to("x" * 300)  # An error that even root gets.
    service.start("replica1")
    within(LONG, lambda: not service.is_running("replica1") or service.status("replica1"))
    expect(not service.is_running("replica1"), "a refusal", service.status("replica1"))
    assert "pledge" in service.log("replica1")
    sound.replace(pledge)
    service.start()
    service.pay(1)
