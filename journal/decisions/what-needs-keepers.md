# What no service without keepers can get right

Each row gives two stories. In both, every party that acts holds the same bytes and hears the same messages, and yet the right actions
differ. So no rule is right in both. The arguments are by reasoning; the linked entries have models for some. Keepers end each, since a
majority of them hears of every release and every fence, and the two stories leave them in different states.

| case | one story | the other | right actions |
| --- | --- | --- | --- |
| Replicas are cut off | The spares and the archive have failed. | They are reachable by the operator, who has accepted a loss and recovered there. | pay; stop |
| Lost replicas return, and there is no archive, or it has no notice yet | The power failed. | The service was recovered from a backup, onto machines that they never knew. | reopen; stay shut |
| The notice's signer is unknown or revoked, or its plan has lapsed ([more](../bugs/notices-that-ended-nothing.md)) | A thief with that key recovered a copy. | Its owner recovered the service, from a history that lacks the change. | pay; stop |
| Two images meet in a restart of five ([model](pledges.md)) | Five machines lost power at seqno N, and two are dead. | Two of those five and the two dead ones went on paying; then the two were put back to N. | reopen; wait |
| An image from before a change of the voters ([model](replaced-voters.md)) | The machine was off. | It was copied, and the service went on without it. | reopen; stay shut |
| Images of every machine | The power failed at the moment of the images. | The service went on, revoked a key, and was put back. | obey the key; refuse it |
| A cursor after a rollback and an accepted loss ([more](../bugs/a-rollback-before-a-loss.md)) | Its history parted from the ledger where the loss is recorded. | It parted earlier. | name that seqno; name an earlier one |
| A clone wrote to the archive, and only that is left | The longer history is the real one. | The shorter is. Both have the same keys. | take one; take the other |
| The archive holds a successor that no listed operator signed for | The operators lost their keys with the machines, and recovered a backup on new ones with a new key. | A stranger did the same with a copy, and wrote the result there. | heed it; pass it over |
| A revocation in a lost part | Nothing happened after the last surviving entry. | A key was revoked, on disks that are all gone. | admit the key; refuse it |
| The only disk left ends in an uncommitted block | The lost majority had it too, and it was acknowledged. | They elected another leader, and closed a statement after its time. | keep it; drop it |

Always taking the cautious action is no way out. In the first six rows it would need a person after every power cut or lost link. In the
last it would lose an acknowledged payment that survived.

Three cases that were listed with these did have a fix: [an unread archive, and a revocation just before a
rollback](../bugs/unread-notices.md), and [a final time with no old replica left](final-times.md#the-floor-moved-into-the-log).
A reader that stores a bare seqno [cannot be helped](../bugs/readers-by-seqno.md) after any accepted loss.
