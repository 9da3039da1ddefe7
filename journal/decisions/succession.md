# Replicas sign the record step, and believe nothing that the command says

## The problem

A recovery took seconds, and then every bank waited for a person to hand it the certificate. The design on paper had the old replicas sign the record step. Building it raised five questions that the paper had left open.

## Where the signatures live

They cover the link and the certificate, so they cannot be in the opening block.

| option | cost | why not |
| --- | --- | --- |
| send them with the open step | nothing | a command that dies after publishing takes them with it, and the next run no longer asks the parent's replicas |
| each old replica stores its own with the record | nothing | an interrupted attempt then leaves signatures for a thief; see below |
| **a majority of the new replicas store them, then publish** | one round trip and one sync | chosen |

The ledger gets them as a change to the directory, which mirrors and snapshots already carry. We did not measure the added step on a quiet machine.

## The dangling identity

Two honest replicas sign B, the command dies, and the rerun opens C with the other five. A thief of three keys makes five of seven for B. The model finds this with seven replicas as soon as signatures are public when they are made.

A second round, in which replicas sign only on proof that the record is final, would close it for one more round trip. But the thief can forge that proof, so it helps only against an honest command. An honest command can just as well keep the signatures to itself until the record is final, which costs nothing. With that the search of 173,102 states finds one branch. A doctored command and a thief together still fork, and a test keeps that limit on record.

## Paxos with a proposer that lies

We had assumed that "adopt the record with the highest ballot" was the whole rule. It is, for an honest proposer. A doctored one can record two successors under one ballot on different disks. Or, since a replica in doubt still records so that no recovery stalls, it can plant an unsigned rival and adopt that one ballot later. So a report says whether its record was checked, and all records with the highest ballot must agree. We found both by hand; the model finds the second when that flag is ignored.

## What went wrong

- The simulation's new check, that every lossless recovery is signed, failed at once. The minter's attestation was taken from its install, so a minter that died after minting left a succession that nobody would sign. Its signature on the mint now counts.
- The new step opened a window in which a replica could restart and miss its anchor, and the command then waited a minute for a roll call that needed it. The command now hands the anchor over again.
- The checker's banks stopped after a command was killed just after publishing. Only a majority had the signatures, and the others answered that there were none. "Not yet" and "none" are now different answers.
- In 2 of 250 random runs a rerun adopted a record with fewer disks than its link claims, and so could not get enough signatures. The link is already signed, so nothing can be done: that certificate is handed out by hand.
- We expected a removed replica to see its removal commit. A leader does, but a follower is cut off first. The others now tell it, and show it the signed roster, since one stolen key must not be able to have every other key erased.
