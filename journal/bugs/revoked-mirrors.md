# A client that reached no replica believed a revoked mirror

Found by a model, testing the keys. A mirror's certificate outlasts its revocation, so a thief of its key could give a bank any balance.
[The first fix](unverified-nodes.md) asked a replica about the mirror, and believed the mirror if none answered.

**Fix.** The mirror brings the proof. The client gives it 32 random bytes, and a replica signs those and the mirror's key
with the service key, after a confirmed read of the directory. A mirror that can answer reads at all can reach a
replica, so a bank that reaches only mirrors loses nothing. With no proof the mirror is not read. This replaces the question to the replicas.

| rejected | why |
| --- | --- |
| Remember each revocation that was seen | It does nothing for a client that never saw it |
| Believe no mirror unless a replica answers | It cuts off every reader whose network has only mirrors |
| Certificates that expire | They would make reads depend on clocks, and those already issued would last |

**Cost.** Three confirmed round trips from the mirror to a replica, for each connection and minute. A new signed
statement and a new call. Until the mirrors and replicas are upgraded, an upgraded client reads at replicas only.

## Python without its dependencies

It verifies no signature but the handshake's, so it still believed the thief. A replica's certificate now has the subject `Kedge replica`, and that
client calls no other node. Marking the mirrors' would have left those already issued. Checking the first roster by its hash needs no library, but would
end at the first change of replicas. It costs that client the mirrors, and replicas that are not upgraded.

## A certificate that 0.1.0 made

Found by a model, attacking this fix. Such a certificate names no roster, and both clients then took every node under it for a replica. The thief's
balance was believed, and so was its `settled`. They now go by the same subject, and have any other node prove that it is an admitted mirror.

A replica that is not upgraded is therefore not called. No rule could let it in and keep the thief out: its certificate has the same form as a
mirror's, and it signs nothing that a caller chooses. Remembering that an upgraded replica was once seen would leave every new client open.
So a service that has had no recovery since 0.1.0 must upgrade a replica before its clients.

**Tests.** `field/keys/test_revoked_mirrors.py`, `crates/client/tests/calls/checkpoints.rs`.
