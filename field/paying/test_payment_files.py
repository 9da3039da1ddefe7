"""Payment files as people save them."""

import re

import pytest

from rigs.service import expect, kedge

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


@pytest.mark.parametrize(
    "row", ['A,B,1,EUR,"ACME" invoice\n', 'A,B,"1"0,EUR,rent\n', 'A,B,1,EUR,"']
)
def test_a_stray_quote_in_the_last_row(site, row):
    service, file = site.service(names=["replica1"]), site.dir / "run.csv"
    file.write_text(f"{HEADER}\nA,B,5,EUR,first\n{row}")
    refusal = service.as_bank("pay", "--file", file)
    expect(service.balance() == 0 and refusal.names("quote"), "a refusal", refusal)


def test_bad_row_in_a_file_with_windows_line_ends(site):
    """The refusal must name the line that is wrong, not its neighbour."""
    service, file = site.service(), site.dir / "run.csv"
    rows = [f"A,B,{'12.50' if line == 37 else 100},EUR,wages" for line in range(2, 60)]
    file.write_bytes("\r\n".join([HEADER, *rows, ""]).encode())
    refusal = service.as_bank("pay", "--file", file)
    expect(re.search(r"(line|row) 37\b", refusal.text), "a refusal that names line 37", refusal)


@pytest.mark.parametrize(
    "whole",
    [
        "from,to,currency,amount\nA,B,EUR,1250\n",
        f"{HEADER}\nA,B,1250,EUR,invoice 1250\n",
        f'{HEADER}\nA,B,1250,EUR,"monitor 27"""\n',
    ],
    ids=["amount", "reference", "doubled quote"],
)
def test_a_file_that_is_cut_off_in_its_last_cell(site, whole):
    """With a shorter reference the row is another, and the whole file would pay it again."""
    service, file = site.service(), site.dir / "run.csv"
    file.write_text(whole[:-3])
    refusal = service.as_bank("pay", "--file", file)
    expect(refusal.names("end its last line"), "a refusal that says what to do", refusal)
    file.write_text(whole)
    expect(service.as_bank("pay", "--file", file).ok, "the whole file to be read", "a refusal")
    expect(service.balance() == 1250, "1250 to be paid", service.balance())


def test_a_file_of_accounts_that_is_cut_off_in_an_id(site):
    service, file = site.service(), site.dir / "accounts.csv"
    file.write_text("bank,currency,id\nbank,EUR,P1250\n"[:-3])
    refusal = kedge("open-accounts", "--file", file, "--dir", service.office)
    expect(refusal.names("end its last line"), "a refusal that says what to do", refusal)


@pytest.mark.parametrize("row", ["A,500,", '"A"\t"500"\t'])
def test_a_file_of_changes_that_is_cut_off_before_a_freeze(site, row):
    service, file = site.service(), site.dir / "changes.csv"
    file.write_text(row[-1].join(["id", "credit_limit", "frozen"]) + "\n" + row)
    refusal = kedge("change-accounts", "--file", file, "--dir", service.office)
    expect(refusal.names("end its last line"), "a refusal that says what to do", refusal)
