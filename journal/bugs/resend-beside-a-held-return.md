# A channel's resend lost its first results beside a held return

**What happened.** With `forget_ids_after`, an open hold keeps a forgotten id in use, and a payment with that id gets `id_conflict`. A refusal leaves no leaf. So a resend of that channel's request took the id for one that it had paid and forgotten, and answered `outcome_unknown`. An atomic one got `group_failed` for every member.

**Fix.** A resend takes an id for barred if the hold is older than the request. The leader also remembers the ids that it barred, since the hold may end first. If both the hold and the leader have gone, the ledger cannot tell a barred id from a forgotten repeat, and the answer is `outcome_unknown`. No group is now told `group_failed` for every member.

**Passed over.** Answering `id_conflict` for every forgotten id without a leaf: the first answer may have been "settled", and the bank might pay again under a new id. A leaf for each refusal would be exact, but needs a new format.
