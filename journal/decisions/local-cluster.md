# Running nodes from a command that does not stay

`kedge cluster` has no supervisor process. Scripts kill and pause nodes by pid, empty their disks,
and kill the command itself halfway. Three problems followed from that.

## Which process is the node?

| option | verdict |
| --- | --- |
| The pid in `cluster.json` | It may have been reused, and a command killed between starting a node and writing the file leaves one that nobody knows of. |
| That pid, checked against its command line | Solves reuse only. |
| A lock in the data directory | The directory is emptied and replaced under running nodes in drills. |
| A POSIX lock on a file beside the node's settings | Chosen. The kernel names the holder, and the lock ends with the process, zombie or not. |

A lock alone is not enough. After `kill -9`, a process keeps its locks while its memory is freed, so
a `cluster start` right behind the kill would take it for running and start nothing. The command
therefore also looks for a pending SIGKILL, and a node that is stopping cleanly weakens its lock.

## Which ports?

A port from `bind(0)` lies in the range that the kernel also gives to outgoing connections. Nodes
that redial a dead peer many times a second could take its port, or connect to themselves on it. So
ports come from below that range, as one block. A registry of ports shared by all clusters would
close the small remaining chance of meeting another cluster whose nodes are all down, but would leave
files outside the cluster's folder.

## A refusal must leave stopped nodes stopped

A recovery talks to running replicas, so the command has to start the stopped ones, and an ordinary
start would hold a roll call and write to the disks. They are started with `--hold` instead: they do
nothing until they are fenced, and exit when the command's pipe closes, so a killed command leaves
none behind. One lock around the whole recovery would have been simpler, but a paused command would
then block `cluster down`, and rival recoveries could not be tested.

To kill a recovery at a step, the first idea was to watch its log. Steps are about 10 to 40 ms apart,
so the kill could land anywhere. `--die-after STEP` has the command kill itself.

## What real runs found

- Recovering onto machines that were all new left the history before the snapshot on the old ones
  for ever, because a replica filled in history only from its fellow voters. It now also asks the
  replicas that the recovery left behind, until its history is complete.
- Following the runbook on five machines failed at the recovery itself. A new replica polls for the
  service key and is turned away as a stranger; its one request for the new key then went down that
  dying connection. The loopback tests had passed by timing. The request now has a connection of its
  own.
- A client command sometimes aborted after printing its result: 7 runs in 1,500 on a busy machine.
  The TLS library frees its random generator at exit, while the client's background probes may still
  be in a handshake. The program now leaves without running those destructors: 0 in 3,000.
- Interrupting the demo while its nodes were starting left them running, since they had no lock yet.
  A start that is dropped now ends them.
- The tests' own harness signalled pids from `cluster.json` with no check that the process was still
  the node, which is the mistake that the first table rules out. It now checks the command line.
