"""A recovery onto empty machines is interrupted, and run again."""

from rigs.disasters import kept_service, lose_everything
from rigs.operators import CLEAN, await_evidence, killed_recovery, settle, warnings
from rigs.service import KEEPERS, THREE, expect, known_issue, require


@known_issue("what an interrupted run has restored is called a damaged ledger", always=False)
def test_no_sound_machine_is_called_damaged(site):
    service = kept_service(site)
    service.pay(2500)
    await_evidence(service, *THREE, *KEEPERS)
    settle(service)
    lose_everything(service)
    onto = "--onto", ",".join(CLEAN)
    killed_recovery(service, "mint", *onto)
    require((rerun := service.recover(*onto)).ok, rerun)
    expect("ledger_damaged" not in warnings(rerun), "no damage", rerun.json["warnings"])
