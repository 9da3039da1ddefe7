"""Where a client's own pages ended."""

from kedge.places import MOST, Places


def page(seqno):
    return {"transactions": [{"seqno": seqno}], "next": None, "cursor": f"after {seqno}"}


def test_a_busy_reader_does_not_cost_a_quiet_one_its_place():
    places = Places()
    places.note("quiet", None, page(1))
    for seqno in range(1, 2 * MOST):
        places.note("busy", places.cursor("busy", seqno), page(seqno))
    assert places.cursor("quiet", 2) == "after 1"
    assert places.cursor("busy", 2 * MOST) == f"after {2 * MOST - 1}"
