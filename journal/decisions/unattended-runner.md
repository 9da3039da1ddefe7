# Who runs a recovery that nobody attends

## The problem

With keepers a recovery is lossless even if the old replicas live, so it needs nobody's judgement. But every step of one was taken on an
operator's key, and its result went into the operator's folder.

## Options

| question | options | choice |
| --- | --- | --- |
| Who drives it? | A keeper; a second state machine in the nodes; the command's machine inside a listed node | The last. Keepers would have had to call into the operator's machines with new rights. The machine does no I/O, so the model and the simulation already drove it, and an unattended run differs in one short file. |
| Why does a node stop for another? | The keepers' reports of silence; the keepers' word that they are fenced | The word. A node cannot tell how old a report is, and an identity whose keepers are fenced can release nothing anyway. It costs one round trip, in which the restore travels too. |
| Who goes first? | A random wait; a fixed order | A fixed order among the nodes that answer, so the usual case waits for nothing. Random waits only follow a failure. |
| How does the operator get the certificate? | The nodes write it to the archive; the command asks when it is refused as stale | It asks. That costs an ordinary recovery nothing, and needs no archive. It follows only automatic links, so a colleague's recovery still stops a second one. |

## What went wrong on the way

- With 400 ms between turns, the second node started beside the first on an overloaded machine, where a look took 0.5 s. A node that a rival has just looked at now waits a second more.
- Seats were chosen from the look alone, which syncs nothing. A spare whose disk hung afterwards would have been seated by every run. It now loses its seat after 5 s, if another node is ready.
- A first draft had nodes watch an identity that they did not hold, in case a successor's replicas were lost before others had followed. Letting them follow on a keeper's word was shorter.
- A local cluster handed each node its folder's certificate at every start, which was then the one from before the recovery.
