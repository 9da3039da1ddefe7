# A statement was named before it was synced

A model, reading the code, saw that `statement --csv` renamed its draft with no sync, so a power loss could leave an empty file
under the final name. It now ends as every other file does, in `wire::files`: sync, rename, sync the folder. That costs two syncs.

Another model gave it a name that is not UTF-8, and it panicked while printing the name. Both are in
`test_a_statement_is_synced_before_it_is_named`, which watches the system calls.
