use super::*;

fn payments(text: &str) -> Result<Vec<Order>, String> {
    let rows = csv_rows(text, |it| it).map_err(|error| format!("{error:#}"))?;
    Ok(rows.into_iter().map(|each| each.row).collect())
}

#[test]
fn a_file_means_the_same_however_it_was_saved() {
    let plain = payments("from,to,amount,currency,reference\n007,B,1250,EUR,\"a, b\"\n");
    assert_eq!(plain.as_ref().unwrap()[0].payment.from, "007");
    for saved in [
        "FROM;To;Amount;CURRENCY;Reference\r\n007;B;1250;EUR;a, b\r\n;;;;\r\n",
        "sep=;\r\nfrom;to;amount;currency;reference\r\n007;B;1250;EUR;\"a, b\"\r\n",
        "from\tto\tamount\tcurrency\treference\n007\tB\t0001250\tEUR\ta, b\n",
        ",,,,\n\nfrom, to, amount, currency,reference\n007 , B\u{a0}, 1250, EUR,\"a, b\"\n,,\n",
        ",reference,currency,amount,to,from,\r,\"a, b\",EUR,\"1250\",B,007,\r",
    ] {
        assert_eq!(payments(saved), plain, "{saved:?}");
    }
}

#[test]
fn a_row_that_could_mean_two_things_is_refused_by_its_line() {
    for (row, cause) in [
        ("A,B,EUR,1,000,", "6 cells"),
        ("A,B,EUR,1", "4 cells"),
        ("A,B,EUR,,", "amount"),
        ("A,B,eur,1,", "currency"),
        ("A, \"B\",EUR,1,", "space before"),
        ("A,B,EUR,1,\"open\nA,B,EUR,2,", "never closed"),
        ("A,B,EUR,1,\"", "never closed"),
        ("A,B,EUR,\"1\"0,", "follows a closing quote"),
        ("A,B,EUR,1,\"ACME\" invoice", "follows a closing quote"),
        ("A,B,EUR,1,\"a\" \"b\"", "follows a closing quote"),
        ("A,B,EUR,1,\"\nA,B,EUR,2,\"", "stray quotes"),
        ("A,B,EUR,1,\"big\nA,B,EUR,2,pipe of 12\"", "stray quotes"),
    ] {
        let file = format!("from,to,currency,amount,reference\nA,B,EUR,1,\n{row}\n");
        let error = payments(&file).unwrap_err();
        assert!(error.contains("line 3") && error.contains(cause), "{error}");
    }
    assert!(
        payments("from,to,amount,Amount\n")
            .unwrap_err()
            .contains("two columns")
    );
}

#[test]
fn a_cell_is_never_read_in_part() {
    for file in [
        "from,to,currency,amount\r\nA,B,EUR,1250\r\n",
        "from,to,amount,currency,reference\nA,B,1,EUR,monitor 27\" wide\n",
        "from,to,amount,currency,reference\nA,B,1,EUR,\"monitor 27\"\" wide\"\n",
        "amount,currency,from,to\n1,EUR,A,B12\n",
        "amount;currency;to;from\r1;EUR;\"B\";A12\r",
    ] {
        let whole = payments(file).unwrap();
        for end in 0..file.len() {
            let read = payments(&file[..end]).unwrap_or_default();
            assert!(read.is_empty() || read == whole, "{:?}", &file[..end]);
        }
    }
    assert!(payments("from,to,currency,amount\nA,B,EUR,\"12\"").is_ok());
}

#[test]
fn a_quoted_file_that_is_cut_short_never_gives_another_row() {
    let file = "from,to,reference,currency,amount\n\"A\" ,B,\"é \"\"x\"\"\",\"EUR\",\"1250\"\n";
    let whole = payments(file).unwrap();
    assert_eq!(
        (whole[0].payment.amount, &*whole[0].payment.reference),
        (1250, "é \"x\"")
    );
    for (end, _) in file.char_indices() {
        let read = payments(&file[..end]).unwrap_or_default();
        assert!(read.is_empty() || read == whole, "{:?}", &file[..end]);
    }
}

#[test]
fn saved_payments_are_read_back_unchanged() {
    for reference in [
        "",
        "a, \"b\"\r\nc",
        " 007 ",
        "Acme, Inc.\n1, High St, Leeds",
    ] {
        let mut rows = payments("from,to,amount,currency\nA,B,1,EUR").unwrap();
        rows[0].payment.reference = reference.into();
        for path in ["rejected.csv", "rejected.json"].map(Path::new) {
            let saved = payments_file(path, &rows.iter().cloned()).unwrap();
            assert_eq!(
                parse(path, &saved, |it: Numbered<Order>| it.row).unwrap(),
                rows
            );
        }
    }
}

#[test]
fn text_is_changed_only_where_it_could_run_as_a_formula() {
    for (text, inert) in [
        ("DE44-5001; it's, =1", "DE44-5001; it's, =1"),
        ("=1+1", "'=1+1"),
        ("'=1+1", "''=1+1"),
        ("\tx", "'\tx"),
        ("x;=1;'y; \"@z", "x;'=1;''y;' \"@z"),
        ("x\n+1\t-1", "x\n'+1\t'-1"),
    ] {
        let mut text = text.to_owned();
        make_inert(&mut text);
        assert_eq!(text, inert);
    }
}

#[test]
fn lines_are_counted_as_an_editor_shows_them() {
    for end in ["\n", "\r\n", "\r"] {
        let file = "\nfrom,to,amount,currency,reference\nA,B,1,EUR,\"x,\ny\"\n\n\nA,B,2,EUR,\n";
        let rows = csv_rows::<Order, _>(&file.replace('\n', end), |it| it).unwrap();
        assert_eq!(Vec::from_iter(rows.iter().map(|each| each.line)), [3, 7]);
    }
}

#[test]
fn a_title_is_passed_over_and_a_row_never_is() {
    let table = "from;to;amount;currency\r\nA;B;1;EUR\r\n";
    for title in [
        "Wages\r\n",
        "Wages, March 3, 2027;;;\r\nBy:;Ann;;\r\n;;;\r\n\r\n",
    ] {
        let rows = csv_rows::<Order, _>(&format!("{title}{table}"), |it| it).unwrap();
        assert_eq!((rows.len(), rows[0].line), (1, line_ends(title) + 2));
    }
    let error = payments(&format!("A;B;2;EUR\r\n{table}")).unwrap_err();
    assert!(
        error.contains("line 1") && error.contains("header"),
        "{error}"
    );
}

#[test]
fn a_last_line_needs_no_end_where_a_cut_changes_no_amount_account_or_id() {
    let header = "id,from,to,amount,currency,reference";
    assert!(payments(&format!("{header}\n7,A,B,1,EUR,rent")).is_ok());
    assert!(payments(&format!("{header}\n,A,B,1,EUR,rent")).is_err());
    assert!(payments("from,to,amount,currency,id\nA,B,1,EUR,7").is_err());
    assert!(csv_rows::<AccountChange, _>("id,frozen\nA,yes", |it| it).is_ok());
}
