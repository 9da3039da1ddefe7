# Banks follow the operators' approval, if the plan's machines say that it opened

## The problem

Old replicas sign a succession only when five disks survive, and then the service reopens by itself. Every disaster that forced a recovery therefore halted all 14 banks. Each telephoned to learn whether the certificate was the operators', and whether its payments were there. The approvals show the first and a checkpoint the second, if the bank knows who the operators are.

## What a bank pins

| option | why not |
| --- | --- |
| put the operators into the roster | released clients hash rosters, so they would stop following |
| a chain of policies, each naming the one before | built first. Every approved change makes one of about 1.5 kB, so 500 changes put 750 kB into the reply on each new connection. The chain bought nothing: a node withholds its end as easily as one policy |
| **only the last policy, signed by a majority of a roster that it names** | chosen |

The first draft let any roster of the identity sign. Then the keys of machines that were replaced one by one could sign a policy for a thief's operators, and lead away even a bank that had pinned a later roster. So a new policy must come from a roster no older than the pinned one, and each new roster signs the policy again.

The certificate names the first policy. Having the leader sign it after the opening would have been one path less, but a second disaster in those milliseconds would halt every bank.

## Which version

The paper design had banks demand exactly the pinned policy's version. A restored backup broke that: a reopening had moved the version, the note beside the key knew it, and the signed policy was gone with the disks. Banks that had never seen it were halted for nothing. They now take that version or a later one. The plan's machines still demand exactly the recovered version, which is what makes a plan for a version to come useless.

## The word that it opened

| option | cost | why not |
| --- | --- | --- |
| the command gathers it | a round trip to the operator | a dead command strands it |
| the leader gathers and commits it | two round trips before a follower can show it | banks wait |
| **each replica asks all, and is answered when they are cleared** | 42 small calls, one trip and two small syncs | chosen |

We first let a machine replace its choice by any descendant, for reruns. A review found that an opened identity looks unopened once only its opening survives in a backup, so one operator could reuse the approval and drop its payments. The note now says whether it opened. Writing the model showed a second gap: between the first commit and that note, three stolen keys make up the difference. A replica whose log has an entry of a later term than the opening's now refuses the fence.

## Rivals

`--supersede` names an identity, but `kedge approve` is offline, and knows only the plans that it signed. It cannot check that the name is the right one, and a wrong name would leave the first successor's banks behind. So the names work as a ballot: a key signs a second plan only if it supersedes all that the first did and more, and a bank crosses on that order alone.

Refusing rivals everywhere would have broken scripts that approve two plans under `lossless`, where the replicas choose one by themselves. An unsigned note in the file could not say which case it is, since the plan's author writes it. So the plan itself says whether banks may follow it.

## The liveness proof

We wrote a signed statement on a nonce, and deleted it. The TLS handshake is already a roster key's signature on the caller's fresh random number, and a checkpoint on that session is a confirmed read. It works against 0.2.0 replicas too.

## A leader that was just replaced

In 29 of 40 simulated runs, a recovery within half a second of the leader's removal was unsigned. Three runs on real processes with no load never showed it. The outgoing leader had the longest log, the command chose it, and the signers ignore the report of a replica that has left. Believing such reports would give retired keys a say. Instead the best voter's log is taken where the voters suffice: 0 of 40. Our first rule took it even if its membership was an earlier one, and the recovery's model lost an acknowledgement that way. It must have the same voters.

## What the model says

Six searches of 1,484 to 437,401 states, in which banks run the real verifier. Each of 13 safeguards' removal breaks a promise. One limit stays on record as a test: a stolen operator's key remembers nothing, so with two of three it joins two rival plans that the others each signed once.
