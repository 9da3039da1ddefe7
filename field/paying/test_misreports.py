"""A payment that has settled is never said to have moved no money."""

from rigs.desk import statuses
from rigs.service import expect, require


def test_a_batch_without_its_name_reports_a_corrected_row_as_settled(site, service, desk, file):
    rows, saved = file(["a typo"]), site.dir / "rejected.csv"
    desk.pay(*rows, "--batch", "March", "--rejected", saved)
    saved.write_bytes(saved.read_bytes().replace(b",X,", b",B,"))
    require(desk.pay("--file", saved).ok, "the corrected row")
    done = desk.pay(*rows)
    expect(statuses(done) == ["settled"], "the last try's result", statuses(done))
