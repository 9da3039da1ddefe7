# What a keeper's start does with entries beyond its pledge

They were synced beside their verdict, so any may be false, or [deadly](../bugs/a-deadly-block-met-every-start.md). But the pledge lies beside the key, and can be put back. They may then have been acknowledged.

| option | why not |
| --- | --- |
| Cut the log at the pledge. | It destroys acknowledged entries if pledges were put back. |
| Set them aside at every load. | Keepers with old pledges would count with less than they answered for, and a recovery would call that complete. Every crash under load would also leave a copy of the open segment. |
| Judge after the pledge's sync, and only then sync the block. | It adds the verdict's time to every payment. |

**Chosen.** The state is restored from the pledged part alone. The keeper then notes the end of the rest in `keeper-judging`, judges it, and clears the note once it is held. A start that finds the note for the same end moves the log to `set-aside/`, and goes on from the pledge.

So a deadly block costs two restarts, and not one. An acknowledged entry is set aside only if the pledge was put back and the next start died while it judged. `kedge lost` reads such files; the last resort does not.
A disk that is not whole has no pledge to go by, and is judged as before.
