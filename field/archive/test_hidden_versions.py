"""What a locked bucket still holds comes back, whatever was deleted or overwritten."""

import os

import pytest

from rigs.archives import pay_into_archive
from rigs.seaweed import LockedBucket
from rigs.service import LONG, empty, expect, kedge, require

PLACE = "s3://locked/p"


@pytest.mark.parametrize(
    ("method", "folder"),
    [("DELETE", "p/"), ("PUT", "p/"), ("DELETE", "p/unsealed/"), ("PUT", "p/ledger/")],
)
def test_the_runbook_brings_back_all_that_was_archived(site, monkeypatch, method, folder):
    bucket = LockedBucket(site, monkeypatch)
    service = site.service(archive=PLACE)
    pay_into_archive(service, 3400)
    service.kill()
    for name in service.names:
        empty(service.data(name))
    version = bucket.listed("?prefix=ready&versions=", "VersionId")[0]
    require(bucket.call("DELETE", f"/ready?versionId={version}") is None, "nothing is locked")
    for key in bucket.listed("?list-type=2", "Key"):
        if key.startswith(folder):
            garbage = os.urandom(999 * (method == "PUT"))
            require(bucket.call(method, f"/{key}", garbage) is not None, f"{key} is unharmed")
    service.start()

    refused = service.recover_as_advised()
    expect(not refused.ok and refused.names("kedge archive restore"), "that advice", refused)
    command = "archive", "restore", "--archive", PLACE, "--identity", service.identity
    restored, again = kedge(*command), kedge(*command)
    expect(restored.json.get("restored") and not restored.json["unverified"], "all", restored.text)
    assert again.json["restored"] == 0
    expect((recovery := service.recover_as_advised()).ok, "a recovery", recovery)
    assert service.payments_from(1, LONG) == (service.paid, 200)
    assert service.balance() == service.paid
