# A file that 0.3.0 sent padded paid again, trimmed

Found by a model, attacking the fixes to `kedge pay`.

**How it showed.** 0.3.0 paid a JSON file with spaces around its references. A week later the same rows came as CSV, and were paid again.

**Cause.** 0.3.0 named a file's channel by a hash of its very text, and an old file was looked for only on the channel of today's text.

**Fix.** If the bank has any such channel, eight of the file's rows are looked for in all of history. A channel whose first request has them is
read. It is this file's if its rows are equal, and hash to its name. If it was cut short the hash cannot be checked, so the file is refused with the
number that finishes it, and a warning that it may be another's.

A model that attacked this found two gaps: a run whose padding lay only in the part that was not sent, and a file in history that cannot be read. Any run that was cut short
now counts, and so does a hole that holds a request of such a channel.

**Cost.** One more call for each file. A bank that sent files with 0.3.0 also makes one search of all history for each, which reads whatever is not indexed yet, and one for each such channel and hole.

**What is left.** That search is not made on a replica of 0.3.0, where it would read all of the bank's history for each file.

**Tests.** `field/paying/test_files_of_0_3_0.py`.
