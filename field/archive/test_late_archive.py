"""No payment waits for the archive for longer than is promised, unless an alarm says so."""

import threading
import time

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.bucket import Bucket
from rigs.service import LONG, expect, require, within


def test_uploads_that_hang_raise_the_alarm_on_every_replica_until_they_end(
    site, bucket, monkeypatch
):
    takes_uploads, put = threading.Event(), Bucket.do_PUT
    monkeypatch.setattr(Bucket, "do_PUT", lambda request: takes_uploads.wait() and put(request))
    site.callback(takes_uploads.set)
    takes_uploads.set()
    service = site.service(archive="s3://b/ledger")
    pay_into_archive(service, 10)
    takes_uploads.clear()
    service.pay(10)

    def failing():
        return {service.status(name).get("archive_failing") for name in service.names}

    expect(within(LONG, lambda: failing() == {True}), "the alarm", service.alarms())
    takes_uploads.set()
    has_ended = within(LONG, lambda: failing() == {False} and service.is_archived())
    expect(has_ended, "the alarm to end", service.alarms())


def test_replicas_that_keep_crashing_still_upload(site):
    """No run of theirs lasts the 8 s for which new entries wait."""
    service, archive = archived_service(site)
    pay_into_archive(service, 1100)
    service.pay(1, "before the crashes")

    def is_uploaded():
        return any(b"before the crashes" in run.read_bytes() for run in runs(archive))

    deadline = time.monotonic() + LONG
    while not is_uploaded() and time.monotonic() < deadline:
        service.kill()
        service.start()
        require(service.opens(LONG), "it did not reopen")
        within(4, is_uploaded)
    expect(is_uploaded(), "the payment in the archive", runs(archive))
