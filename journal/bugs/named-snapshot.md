# `--snapshot` could cut the history, or close a healthy service

**Found by** a model, testing recoveries.

| how it showed | cause | fix |
| --- | --- | --- |
| With a damaged file and an old gap, the service reopened with 500 of 5,000 payments | The failure of that one way was taken for a gap that nothing can cross | A gap counts only if the other snapshots fail at it too. If the named file was rejected, no history is given up |
| The replicas lacked the file, and could not replay. The dry run passed, and the run failed behind its fence | Nobody tried it before | Each new replica restores that way first. Through keepers, `--full-replay` is checked there too |

**Rejected.** Refusing every bad file. Where a full replay is possible, the manual promises it.

**Limit.** A machine that may not yet read the ledger checks only that it can read the named file.

**Cost.** With `--snapshot`, each new replica restores twice, the first time beside its running state.

**Tests.** `test_a_damaged_named_snapshot_costs_no_payment`, and `field/recovery/test_looking_before_closing.py`.
