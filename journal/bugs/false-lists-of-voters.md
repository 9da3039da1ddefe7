# False lists of voters spoilt every keeper's log, or filled its memory

**Found by** models, testing orders and the keepers' guard.

A list with a voter who was no member was stored by every keeper, which then called its log damaged at the next load. No recovery through the keepers was possible. And 4 MB of lists with 130,000 sets of voters each took 600 MB of memory.

**Cause.** A new entry that was no block passed unread, while a stored one was checked. The log's window also kept every list since its start, decoded.

**Fix.** `Entry::check_alone` judges both a new entry and a stored one. A new list must also have one or two sets, as Raft's do. The window drops the lists that are sealed, but for the last.

**Test.** `test_no_keeper_stores_a_false_list_of_voters`.
