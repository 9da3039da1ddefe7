# A formula after a semicolon, and a file that is cut off

Both were found by a model, testing the clients.

## Formulas

A statement's CSV guarded only the start of a cell. A spreadsheet that expects semicolons takes the whole line for one cell, up to the
`;` in the reference `x;=1`, and runs the rest. Quotes do not help, since they are then in the middle of a cell. The references `=1` and
`'=1` also came out alike, and `--balances` had a guard of its own.

There is now one guard. It also looks after each semicolon, tab and line end, and doubles a `'` there, so it can be undone. Quoting every
cell was no fix, for the same reason. It costs a `'` in text such as `a; -5`. The test is
`test_no_reference_runs_as_a_formula_whichever_separator_is_expected`.

## A file that is cut off in its last, unquoted cell

`from,to,currency,amount⏎A,B,EUR,12` is both what is left of a file that paid 1250, and a whole file that pays 12, saved with no last line
end. RFC 4180 allows that, and so do editors and any program that joins its lines. The bytes are the same, so a reader must refuse
both or neither.

Both are refused, with the advice to end the last line, if that cell could mean something else: an amount, an account, a reference, or any cell of an account. A last `"` excuses no text. A model that attacked this cut a file after an inch mark, and another, reading the fix, between the two quotes of `"27"" wide"`. A file of changes that stops before `frozen` is refused too, since the freeze would be dropped; a third model cut one after a tab, which was trimmed away before the last quote was looked for.

References were let through at first, because files are often saved so, and the right money moves. But the row is then another: when the whole
file comes, that row is paid again. A refusal costs a line end, and a program that joins its lines must be changed once. The tests are
those of `field/paying/test_payment_files.py` with `cut_off` in their names.

A payment's cut currency is refused or rejected. A cut at a line end leaves a whole file of fewer rows, which no rule can see. Each is
paid rightly, and the whole file is then refused with the lines that were paid. JSON shows every cut.
