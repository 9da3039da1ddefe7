# Three small departures from the manual

Found by models, testing the reads and the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A revoked key read the status and metrics of a replica that was not open | A node that could not catch up served every key that it did not know | A node with any directory gives such a key a 503. It goes by its whole log: the first fix went by the last snapshot, and a model that attacked it found a newer monitor shut out. A 403 would be false for a key that was added while it was down | `field/reads/test_readers.py` |
| A head over 16 KiB got a 431 with no error body | The HTTP libraries refused it themselves | They read up to 64 KiB, and the API refuses it as `too_large`. Neither library lets a server word its own refusal. On HTTP/1.1 the bare one is caught on its way out and replaced, as is the 400 for a malformed head. `h2` queues its own among other streams' frames, under shared header compression, so there it stays bare beyond 64 KiB. A higher limit would only move the line | `field/reads/test_readers.py`, `field/reads/test_large_heads.py` |
| After `policy --site "replica1=New York"`, `init --add` refused `cluster.toml` | Sites were checked as names of files, which they are not | The file takes what the ledger takes | `field/membership/test_site_names.py` |

**Cost.** A connection can hold 48 KiB more while a head arrives.
