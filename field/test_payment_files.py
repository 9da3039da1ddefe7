"""Payment files as people save them."""

import re

from rig import expect

HEADER = "from,to,amount,currency,reference"


def test_ditto_marks_in_a_payment_file(site):
    """Two stray quotes must not turn the rows between them into one reference."""
    service, file = site.service(), site.dir / "run.csv"
    rows = ["A,B,1,EUR,rent", 'A,B,10,EUR,"', 'A,B,100,EUR,"', "A,B,1000,EUR,deposit"]
    file.write_text("\n".join([HEADER, *rows, ""]))
    paid = service.as_bank("pay", "--file", file)
    expect(
        service.balance() == (1111 if paid.ok else 0),
        "all 4 rows to be paid, or none",
        f"{len(paid.json.get('results', []))} payments for {service.balance()} of 1111",
    )


def test_bad_row_in_a_file_with_windows_line_ends(site):
    """The refusal must name the line that is wrong, not its neighbour."""
    service, file = site.service(), site.dir / "run.csv"
    rows = [f"A,B,{'12.50' if line == 37 else 100},EUR,wages" for line in range(2, 60)]
    file.write_bytes("\r\n".join([HEADER, *rows, ""]).encode())
    refusal = service.as_bank("pay", "--file", file)
    expect(re.search(r"(line|row) 37\b", refusal.text), "a refusal that names line 37", refusal)
