"""An archive that stops answering holds up nothing that a bank needs before it can pay."""

import os
import threading
from http.client import HTTPException

from rig import LONG, expect, require, sealed_ends, within
from test_bucket_listings import Bucket, bucket  # noqa: F401


def test_a_silent_archive_holds_up_no_proof(site, bucket):  # noqa: F811
    is_answering = threading.Event()

    class Silent(Bucket):
        def reply(self, *words, **headers):
            is_answering.wait()
            super().reply(*words, **headers)

    bucket.RequestHandlerClass = Silent
    is_answering.set()
    site.callback(is_answering.set)
    service = site.service(names=["replica1"], archive="s3://b/p", disk_budget="1MB")
    service.pay(20_000, os.urandom(100).hex())
    is_dropped = within(LONG, lambda: min(sealed_ends(service.data("replica1")), default=0) > 5000)
    require(is_dropped, "the old segments were not dropped")

    def proof(seqno):
        # A read of a silent archive gives up after 50 s.
        node = service.connect("replica1", timeout=30)
        try:
            node.request("GET", f"/v1/checkpoint?from={seqno}")
            return node.getresponse().status
        except (OSError, HTTPException) as error:
            return error
        finally:
            node.close()

    is_answering.clear()
    for seqno, status in (500, 503), (1500, 503), (2500, 503), (service.seqno, 200):
        expect((got := proof(seqno)) == status, f"{status} from seqno {seqno}", got)
    is_answering.set()
    expect(within(LONG, lambda: proof(500) == 200), "a proof once the archive is back", "none")
