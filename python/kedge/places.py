"""Where a client's own pages ended, so that a reader who pages by seqno goes on past a loss.

A seqno cannot say which history it means, but the cursor of the page that led to it can.
"""

from collections import OrderedDict

from kedge.model import Json

MOST = 512
"""Two for each reader."""


class Places:
    """A cursor passes over what its page's filter left out, so a place holds that filter too."""

    def __init__(self) -> None:
        self._cursors: OrderedDict[tuple[str, int | None], str] = OrderedDict()

    def cursor(self, only: str, start: int | None) -> str | None:
        return self._cursors.get((only, start))

    def note(self, only: str, left: str | None, page: Json) -> None:
        """The cursor that a page has `left` is the first to be forgotten. Otherwise a busy reader's
        old places would push out a quiet one's only place."""
        after_last = (last["seqno"] + 1 for last in page["transactions"][-1:])
        reached = [(only, start) for start in (page["next"], *after_last) if start]
        for place, cursor in list(self._cursors.items()):
            if reached and (place[0], cursor) == (only, left):
                self._cursors.move_to_end(place, last=False)
        for place in reached:
            self._cursors[place] = page["cursor"]
            self._cursors.move_to_end(place)
        while len(self._cursors) > MOST:
            self._cursors.popitem(last=False)
