"""A replica that is only switched on again, after a loss, shows that it holds more."""

import shutil

from rigs.bank_programs import image_of
from rigs.losses import lost
from rigs.service import LONG, empty, expect, known_issue, require, within


@known_issue("it compares its log only once it follows", always=False)
def test_a_replica_that_returns_with_more_does_not_pass_for_empty(site):
    service = site.service()
    backup = image_of(service, site.dir / "backup")
    service.pay(50)
    require(service.opens(LONG), "a replica lags")
    service.kill()
    machine = shutil.copytree(service.node("replica3"), site.dir / "returned")
    service.restore(backup)
    service.stop("replica3")
    require((done := service.recover_as_advised("--onto", "replica1", "replica2")).ok, done)

    empty(service.node("replica3"))
    shutil.copytree(machine, service.node("replica3"), dirs_exist_ok=True)
    service.start("replica3")
    require(within(LONG, lambda: "admits a loss" in service.log("replica3")), "it never heard")
    data = service.data("replica3")
    is_shown = within(10, lambda: (it := lost(data))[1] == 50 or not it[0].ok)
    expect(is_shown, "50 payments, or a failure", lost(data))
    expect(within(10, lambda: "without the rest" in service.log("replica3")), "an alarm", "none")
