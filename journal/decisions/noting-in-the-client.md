# The client notes every failure, and no command does

**Problem.** A rejection survives an accepted loss only if the bank's folder has a note of it. Each command wrote its own notes. So the gateway's JSON, the Python client, the Rust library, feeds and searches wrote none, and each new interface was one more gap.

**Decision.** Both clients note a failure in the call that returns it, be that a write or a read. Before they send a noted id, or confirm a noted hold, they put back what the ledger lacks. The commands and the gateway only add their bars.

| option | why not |
| --- | --- |
| Put everything back once after each acceptance, and keep no index | A lost hold comes back only when its payer sends it, long after the acceptance. So a check by id is needed anyway. |
| Read all notes into memory, as the gateway did | Every library client would pay for up to 32 MiB of notes. `kedge pay` had a second way of reading them to avoid that. |
| Cancel every lost id, with no stand-ins | A cancellation bars the retries that a desk has sent. |
| **Keep only the hash of each id, with its line's offset** | Chosen. A payment whose id is not noted costs one probe in memory. The files are looked at with `stat`, by Rust at most every 10 ms and by Python at each call. |

Calls that fail together share one sync. Each caller notes after the shared request has been answered, so a full disk withholds only the failures, and not their settled neighbours.

A stand-in has another deadline than its payment, so the service answers a resend with `id_conflict`. The clients look the id up and give the stand-in's rejection. The gateway says DS02, as it did when it cancelled such ids.

**Cost.** A sync for each batch of failures, now also in reads. A reader of a bank's whole history notes all its failures. A client reads the files once, at its first payment. A rejected transfer takes about four times the room that its cancellation took. A client that cannot write its folder [reads with no notes](../bugs/read-only-folder-could-not-read.md). Lines gain `time` or `seqno`, which 0.6.0 ignores. None of this has been timed.

**Not covered.** A payment with no id has nothing to use up. A JSON or Python payment that is refused with `id_conflict` gets no bar, as a row or a transfer does. A receipt notes nothing.
