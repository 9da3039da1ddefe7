"""Of seven replicas, only the leader still reaches a quick bucket."""

import threading

from rigs.bucket import Bucket
from rigs.guarded import start
from rigs.service import LONG, expect, known_issue, require, within

SEVEN = [f"replica{number}" for number in range(1, 8)]
PROMISED = 15


@known_issue("the leader waits for the others' turns to upload", always=False)
def test_a_payment_is_archived_in_time(site, bucket, monkeypatch):
    dark, has_ended, parse = set(), threading.Event(), Bucket.parse_request

    def parse_or_hang(request):
        is_parsed = parse(request)
        if is_parsed and any(name in request.headers.get("Authorization", "") for name in dark):
            has_ended.wait()
        return is_parsed

    site.callback(has_ended.set)
    monkeypatch.setattr(Bucket, "parse_request", parse_or_hang)
    keys = {name: {"AWS_ACCESS_KEY_ID": name} for name in SEVEN}
    service = start(site, SEVEN, environments=keys, archive="s3://b/ledger")
    require(within(LONG, service.is_archived), "not archived")
    dark.update(set(SEVEN) - {service.leader()})
    service.pay(1, "awaited")

    def is_there():
        return any(b"awaited" in content for content in list(bucket.objects.values()))

    expect(within(PROMISED, is_there), f"the payment in the bucket within {PROMISED} s", "none")
