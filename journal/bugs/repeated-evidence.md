# Repeated evidence made an acknowledged payment unreadable

**Found by** a model, testing orders and keys.

An intruder recorded one cut's evidence 30,000 times, with the keepers' old signatures. The segment's summary passed the 16 MiB that a reader takes, so every copy counted as damaged.

**Cause.** The summary lists each leaf of evidence, and its writer kept to no bound.

**Fix.** A leader closes a segment at 1,024 such leaves, and a keeper takes at most 3,072 in one, which is under 6 MiB of summary.

Admitting each finding only once would be stricter. But a sound leader proposes it again if its first attempt timed out, and a keeper that refused the repeat would stop every payment.

**Still open.** A true root of a run can be repeated too, which pushes other roots out of the manifest. Dropping repeats there would change manifests that earlier releases have sealed. This is from reading, and has not been tried.

**Test.** `test_repeated_evidence_makes_no_payment_unreadable`.
