"""A recovery onto empty machines does not wait for an archive that is silent."""

from rigs.bucket import bucket  # noqa: F401
from rigs.disasters import kept_service, lose_everything
from rigs.keepers import payment
from rigs.operators import await_archive, await_evidence, settle
from rigs.service import KEEPERS, expect, require
from rigs.slowness import SlowBucket

# The archive was given a second for each MiB that a read might bring, and one asks for 16.
OLD_WAIT = 16


def test_neither_the_restore_nor_a_random_id_waits_for_it(site, bucket, monkeypatch):  # noqa: F811
    archive = SlowBucket(site, bucket, monkeypatch)
    service = kept_service(site, snapshot_every=50, archive="s3://b/ledger")
    for batch in range(6):
        rows = [payment(f"p{batch}-{row}")["payments"][0] for row in range(50)]
        status, reply = service.ask("/v1/payments", {"payments": rows})
        require(status == 200, reply)
        service.seqno = reply["results"][-1]["seqno"]
    await_evidence(service, *KEEPERS)
    settle(service)
    await_archive(service)
    archive.answers.clear()
    lose_everything(service)

    require((recovery := service.recover()).ok, recovery)
    restore = [step["seconds"] for step in recovery.json["steps"] if step["name"] == "restore"]
    expect(max(restore) < OLD_WAIT, "a restore that does without the archive", restore)
    status, reply = service.ask("/v1/payments", payment("new"), seconds=OLD_WAIT)
    expect(status == 200, "a payment with a new id", reply)
