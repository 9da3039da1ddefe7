"""Puts back what was noted, and a loss has taken."""

from collections.abc import Callable
from contextlib import suppress

from kedge.by_id import ById
from kedge.errors import KedgeError, Unavailable
from kedge.model import Json
from kedge.rejections import lines
from kedge.rejections.file import Noted
from kedge.transport import segment

PAYMENTS, DECISIONS = "/v1/payments", "/v1/decisions"


class Restorer:
    def __init__(self, client: ById, bank: str, write: Callable[[str, Json], Json]) -> None:
        self._client, self._bank, self._write = client, bank, write

    def use_up(self, ids: list[str], noted: Noted) -> None:
        def lost_among(ids: list[str]) -> list[Json]:
            notes = [noted.notes[self._bank, id] for id in ids if (self._bank, id) in noted.notes]
            found = self._client.payments([note["id"] for note in notes])
            missing = (note for note, it in zip(notes, found, strict=True) if not it)
            return [it for it in missing if not self._is_kept(it, self._bank, it["id"])]

        # If a group's stand-ins came one by one, nothing would keep half of it from being retried.
        groups = {it[0]: it for id in ids if (it := noted.groups.get((self._bank, id)))}
        for members in groups.values():
            lost = [it for it in lost_among(members) if "stand_in" in it]
            if len(lost) == len(members):
                self._send_stand_ins(lost, atomic=True)
        lost = lost_among(ids)
        self._send_stand_ins([it for it in lost if "stand_in" in it], atomic=False)
        for note in lost:
            if "stand_in" not in note:
                _check_used_up(self._write(f"/v1/payments/{segment(note['id'])}/cancel", {}))

    def release_again(self, ids: list[str], noted: Noted, has_accepted: bool) -> None:
        """A loss takes a hold with its release, and the payer, who had not heard, sends it again.
        So an open hold is another one only if the release is still in the ledger."""
        refusals = []
        for id in ids:
            for payer, release in noted.releases.get((self._bank, id), {}).items():
                if (self._client.payment(id, bank=payer) or {}).get("status") != "held":
                    continue
                if not self._is_kept(release, payer, id) if "seqno" in release else has_accepted:
                    refusals.append({"bank": payer, "id": id, "confirm": False})
        if refusals:
            self._write(DECISIONS, {"decisions": refusals})

    def _is_kept(self, note: Json, payer: str, id: str) -> bool:
        """Then its id was forgotten, and is free. What cannot be read counts as lost, since to put
        it back moves no money."""
        if "seqno" in note:
            with suppress(KedgeError):
                kept = self._client.call(f"/v1/transactions/{note['seqno']}").json()
                return lines.is_failure(kept) and (kept["bank"], kept["id"]) == (payer, id)
        return False

    def _send_stand_ins(self, notes: list[Json], atomic: bool) -> None:
        if notes:
            stand_ins = [lines.stand_in_for(it["id"], it["stand_in"]) for it in notes]
            for result in self._write(PAYMENTS, {"payments": stand_ins, "atomic": atomic})[
                "results"
            ]:
                _check_used_up(result)


def _check_used_up(result: Json) -> None:
    """An id that is too old can never be used. One that is dated ahead can, once its time comes."""
    if result.get("reason") == "id_from_the_future":
        raise Unavailable(f"{result['id']!r} cannot be used up again until its date has come")
