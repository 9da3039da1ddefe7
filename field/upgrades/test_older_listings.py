"""A bank keeps the program of 0.5.0 while the service is upgraded."""

import pytest

from rigs.service import LONG, expect, known_issue, release, require, within

SIGNED_ACCOUNT = [("open-accounts", "C", "--bank", "bank", "--currency", "EUR")]
EXEMPTION = [("policy", "--require-signatures", "all"), ("policy", "--allow-unsigned", "bank")]


@known_issue("the program of 0.5.0 refuses a field or a change that it does not know")
@pytest.mark.parametrize("commands", [SIGNED_ACCOUNT, EXEMPTION], ids=["account", "exemption"])
def test_it_still_lists_its_transactions(site, commands):
    def listing():
        with release("0.5.0"):
            return service.as_bank("transactions", "--kinds", "all", "--timeout", 5)

    def is_upgraded():
        return all(service.status(name).get("storage_format", 0) > 4 for name in service.replicas)

    with release("0.5.0"):
        service = site.service()
    service.await_keepers()
    service.stop()
    service.start()
    require(service.opens() and within(LONG, is_upgraded), "the format did not change")
    require(within(LONG, lambda: listing().ok), "it lists nothing even so")
    for words in commands:
        service.operate(*words)
    expect((listed := listing()).ok, "a listing", listed)
