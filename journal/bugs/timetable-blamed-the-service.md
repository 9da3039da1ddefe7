# The checker's timetable blamed the service for three things that were right

Found by a model, running `checker/check one-machine`, which CI does not run. All three faults were the checker's. The fixes change no verdict of `checker/check run`, and have no cost.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `id-answers` failed 12,607 times, all before the upgrade | The workers use ids from the start, and 0.1.0 has none | Its two refusals, of the field and of the path, are not judged if they ended before the upgrade | `test_only_the_first_release_may_know_no_ids` |
| `replica-reads` failed 3 times: a bank got 403 for the receipt of its account's opening | That is [meant](reads-that-were-wrongly-refused.md) in format 1, but neither the judge nor the manual knew | A 403 is right for a bank's own change that has no time, in a ledger from 0.1.0. [The manual](../../docs/operator/upgrading.md#from-010-to-040) says so | `test_only_a_banks_change_in_format_1_is_denied_a_receipt` |
| `following` failed 9 times, all in part 2: the gateways seemed to hold a dangling identity | It was the service's last before a possible loss, past which a client leaves its certificate file as it is. Each part has a new office, which had forgotten that identity | The office keeps the list of real identities from part to part | `checker/tests/test_office.py` |
