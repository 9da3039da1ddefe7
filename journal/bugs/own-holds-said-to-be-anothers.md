# `pay` says that another run sent its own holds

**Found by** a model, testing the libraries. A file's answer was lost, and the payee confirmed one hold before the resend. All rows before it were listed as `before`.

**Cause.** The rows of one request were known by their consecutive seqnos. An ended hold has its ending's, and so left a gap.

**Fix.** A gap may be as wide as the number of ended holds in it. And a row that is placed now rules out an earlier attempt only if its id has no date, for which it could have been refused.

**Test.** `field/paying/test_lost_answers.py`.
