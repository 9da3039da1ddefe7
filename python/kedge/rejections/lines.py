"""The lines that say how to put back what a reply shows."""

from collections import defaultdict

from kedge.model import Json
from kedge.rejections.file import Line

FAILURES = ("rejected", "cancelled", "released", "expired")
ENDINGS = ("released", "expired")
LONG_AGO = "1970-01-01T00:00:00.001Z"
VALUES = ("from", "to", "amount", "currency", "reference")
PARTS = ("hold", "returns", "attachment")


def is_failure(result: Json | None) -> bool:
    return bool(result and result.get("id") and result.get("status") in FAILURES)


def stand_in_for(payment_id: str, payment: Json) -> Json:
    """A payment that is sure to be rejected, and so uses up the id. To cancel that would also bar
    its retries. Only a payment with an attachment may have the amount 0."""
    parts = {name: payment[name] for name in (*VALUES, "hold", "returns") if payment.get(name)}
    message = {} if payment.get("amount") else {"amount": 0, "attachment": ""}
    return {"id": payment_id, **parts, "not_after": LONG_AGO, **message}


def is_first_of(found: Json, request: Json, position: int) -> bool:
    """Whether `found`, which has the id of the payment at `position`, is that very one.

    It may be its stand-in. Or it has a deadline, which a bank leaves out after a loss, not knowing
    which of its payments were kept.
    """
    sent = {"reference": ""} | request["payments"][position]
    if any(found.get(name) != sent.get(name) for name in VALUES):
        return False
    if found.get("not_after") == LONG_AGO:
        return True
    place = {"size": len(request["payments"]), "position": position}
    return (
        not sent.get("not_after")
        and bool(found.get("not_after"))
        and found.get("group") == (place if request.get("atomic") else None)
        and all(_given(found.get(it)) == _given(sent.get(it)) for it in PARTS)
    )


def is_one_group(firsts: dict[int, Json], results: list[Json]) -> bool:
    """Whether a group has come again whole. `firsts` are those of its members that `is_first_of`
    has found, by position. A member is a repeat only in the company that it had."""
    starts = {(it.get("held_at") or it["seqno"]) - at for at, it in firsts.items()}
    is_whole = all(it.get("repeated") or at in firsts for at, it in enumerate(results))
    return is_whole and len(starts) <= 1


def _given(part: object) -> object:
    return {name: it for name, it in part.items() if it} if isinstance(part, dict) else part


def of_payments(bank: str, request: Json, results: list[Json]) -> list[Line]:
    paid = zip(request["payments"], results, strict=False)
    lines = [_note(bank, result, sent) for sent, result in paid if is_failure(result)]
    if request.get("atomic") and all(it["status"] == "rejected" and it.get("id") for it in results):
        lines.insert(0, (bank, [it["id"] for it in results]))
    return lines


def of_decisions(bank: str, request: Json, results: list[Json]) -> list[Line]:
    ended = zip(request["decisions"], results, strict=False)
    return [
        _release(bank, it["bank"], ending) for it, ending in ended if ending["status"] in ENDINGS
    ]


def of_transactions(bank: str, failures: list[Json]) -> list[Line]:
    """For this bank's payments, and for the holds that it may decide."""
    lines: list[Line] = []
    groups: dict[tuple[int, int], dict[int, str]] = defaultdict(dict)
    for it in failures:
        if it["status"] in ENDINGS and it["hold"].get("decider") in (None, bank):
            lines.append(_release(bank, it["bank"], it))
        if it["bank"] == bank:
            lines.append(_note(bank, it, it))
            if it["status"] == "rejected" and (group := it.get("group")):
                groups[it["seqno"] - group["position"], group["size"]][group["position"]] = it["id"]
    whole = (members for (_, size), members in groups.items() if len(members) == size)
    return [*((bank, [members[at] for at in sorted(members)]) for members in whole), *lines]


def _note(bank: str, result: Json, sent: Json) -> Line:
    if result["status"] == "cancelled":
        return bank, {"id": result["id"]}
    place = {"seqno": result["seqno"], "time": result["time"]}
    return bank, {"id": result["id"], "stand_in": stand_in_for(result["id"], sent), **place}


def _release(bank: str, payer: str, ending: Json) -> Line:
    place = {"time": ending["time"], "seqno": ending["seqno"]}
    return bank, {"payer": payer, "hold": ending["id"], **place}
