# Choosing among the versions of a file in a locked bucket

A signature covers a block's transactions and its term. It does not cover a run's head, its other entries, or which blocks it holds. So several versions of one name can verify, and only one of them may join the history.

| rule | why not |
| --- | --- |
| The newest that verifies | A run of blank entries verifies. So does one with its blocks moved to the next. |
| The oldest | Names can be guessed, and written ahead. A rolled-back service also overwrites its rival's runs on purpose. |
| The one with most blocks | A run that borrows its successor's blocks wins, and the successor then joins nothing. |
| The one that leads furthest | It would bring back an abandoned history that is longer than the true one. |

These were ruled out on paper. The rule taken: the newest version that joins a log, unless an older one leads to a history that holds its own. A rival's is not held, so it stays. A forgery can only lead to less, or to the same.

A run that joins no log cannot be proved. Its oldest version with signed headers is put back, since it shows how far the ledger went, and the file is reported.

A sealed segment's evidence lies in later files, which may be hidden too. So a version that agrees with itself goes back first, and the evidence then decides. Where none can be proved, as for the newest segment, the oldest stays. The search before a recovery does not read evidence, since a false delta or slice costs it only time.
