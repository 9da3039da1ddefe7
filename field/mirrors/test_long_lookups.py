"""A bank looks up more ids than fit into one call from a mirror."""

import uuid

from rigs.guarded import start
from rigs.holds import answer
from rigs.service import LONG, THREE, expect, known_issue, require, within

LOOKUP = "/v1/payments/lookup"


@known_issue("a mirror passes the ids on in one call, which is too long")
def test_a_mirror_answers_what_a_replica_does(site):
    service = start(site, [*THREE, "mirror1"], snapshot_every=1000)
    ids = [str(uuid.uuid4()) for _ in range(2000)]
    terms = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    answer(service, "/v1/payments", {"payments": [{**terms, "id": it} for it in ids]}, "bank")
    require(all(answer(service, LOOKUP, {"ids": ids}, "bank")["payments"]), "a replica lacks some")

    def finds(ids):
        return service.call("mirror1", LOOKUP, {"ids": ids})[0] == 200

    require(within(LONG, lambda: finds(ids[:1000])), "the mirror answers no look-up")
    expect(within(5, lambda: finds(ids)), "an answer", "none")
