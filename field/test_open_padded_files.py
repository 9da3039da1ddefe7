"""A file that an earlier release paid comes back in another form."""

from desk import Desk, a_week_later, code, payment_file
from rig import expect, known_issue, release, require


@known_issue("a file that 0.3.0 sent with padded references pays again, trimmed, after five days")
def test_a_padded_file_of_0_3_0_that_comes_back_trimmed_a_week_later(site):
    with release("0.3.0"):
        service = site.service(names=["replica1"])
        desk, file = Desk(site, service), site.dir / "day.json"
        file.write_text(
            '[{"from": "A", "to": "B", "amount": 1, "currency": "EUR", "reference": "rent  "}]'
        )
        require(desk.pay("--file", file).ok, "the first run")
    with a_week_later(service):
        done = desk.pay("--file", payment_file(site.dir / "day.csv", ["rent"]))
    expect(code(done) == "already_sent", "the same file to be refused", done.text)
