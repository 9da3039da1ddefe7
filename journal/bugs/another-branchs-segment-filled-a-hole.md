# Another branch's segment filled a hole

**Found by** a model, reading the survey of the sealed history; another then showed it on real processes.

**How it showed.** Every machine and the archive were put back from images, and the service paid on. The archive later lost a segment, and was given those of the abandoned
branch. The dry run and the report said `nothing is lost`.

**Cause.** A segment counted if it was this ledger's by its head, and passed its checksums. Only its seqnos were compared. A keeper on a dead branch also vouched for its own.

**Fix.** A keeper on the chosen branch names the root where its open log begins, and where each stretch that it has verified begins. Every other segment counts only once
its transactions hash to a root so named, and it then names the root before it. The command follows that chain across all sources, so each is still asked once.

| option | why not |
| --- | --- |
| Each source proves its segments with the reader | A proof needs later segments, which that source may lack: the archive has the old ones, and the keepers the new. |
| Report every segment before a foreign one as missing | Most of them are shared by both branches. |

**What is left.** Segments before a hole cannot be tied to the ledger, so only the newest foreign one is named. The warning says that earlier ones may be foreign too. The last resort
never says that nothing is lost, and still finds holes by names alone.

**Cost.** The segments that are read, 64 MiB at most on each node, are now hashed too. **Test.** `test_segments_of_an_abandoned_branch_fill_no_hole`.
