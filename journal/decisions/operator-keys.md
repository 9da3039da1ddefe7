# Who may recover a replica that is not open

Recovery commands are for replicas that have no current ledger, so the ledger cannot say who may give
them. The first design trusted `operator.pem` in that state. That left two faults after a change of
the operator's key, until someone replaced the file on every machine: the revoked key could still
fence and recover the service, and the new key could not, on a replica that had restarted and not yet
loaded its ledger.

| option | why or why not |
| --- | --- |
| ask whatever ledger the disk holds | a rolled-back disk brings the old key back, and an empty one knows nobody |
| note the operators in `standing` | it lies in the data directory, and goes with it |
| overwrite `operator.pem` | the ledger holds fingerprints, not certificates, and there may be several |
| note the revoked keys | a replica that joined from a later snapshot never saw the revocation |
| note the current keys beside the node's own, for good | a replica that missed a change, or an operator who lost the key, has no way back |
| the same, but void once `operator.pem` holds another key | chosen: whoever spoke last decides, and root can always speak |

Three things came up while writing it.

- A cleared replica that restarts its engine replays from its last sealed segment, and so passes
  through older directories. The note carries a seqno, and never moves back within an identity.
- A fence can stop the engine between a change and the next poll, after which the new key's later
  steps would be refused. The note is also written as an engine ends.
- A backup from before the change lists only the revoked key. The recovery would succeed, and then
  lock out the operator who ran it. So a key that the ledger does not list replaces the operators that
  it does. This grants nothing new: a recovery could always add changes to its opening block.

A damaged note stops the node, with a message that says what to remove. Falling back on
`operator.pem` would have brought a revoked key back without a word.

## The note was not enough

The note was polled every 50 ms. Killing every replica just after a rotation's 200 left it naming the
revoked key, and the rule above then made that key the only operator.

| option | why or why not |
| --- | --- |
| write the note before the 200 | followers learn of a commit later, and the power can fail first |
| restore the ledger before answering the command | minutes of work for any stranger who connects |
| **the note, then the signed changes in the open segments, then a peer that is further on** | chosen as the gate. The note is written before a change can be sealed, so nothing falls between the two |

A gate can still be wrong, since a log may end in changes that no recovery chooses. So the replica that
mints checks the caller against the restored ledger, and an unlisted key needs a later note or root.
The model breaks a promise when any one of these five parts is taken out.

Our first version asked the peers about every unknown key. New machines are strangers to each other
until a recovery introduces them, so each such question set off another. A key that is known to be a
node's is no longer asked about.

## Handshakes

At most 4,096 TLS handshakes are under way, and the oldest gives way to a new one. A semaphore before
`accept` would be shorter, but then 4,096 silent sockets would keep the operator and the other replicas
out for ten seconds at a time.
