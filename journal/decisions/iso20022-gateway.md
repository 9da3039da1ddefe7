# A gateway with no state

A message that is sent again must become the same payment, attachment included. Its own bytes would not do, since middleware changes prefixes and indentation. So the attachment is one transaction in a fixed spelling. Before the gateway rejects a transfer for its agents, its date or a used id, it looks the id up: the payment may have settled under another `MsgId`.

The ledger never reads an attachment, so the payee's gateway reads it again, and gives a camt.054 unless it matches the payment.

`roxmltree` builds the tree but has no limit on depth, so `quick-xml` checks the shape first.

Of the 99 samples in moov-io/wire20022, the 32 pacs.008 settled under new UETRs, 19 named no known payment, and 48 are other kinds of message. Every answer validated against ISO's schema.

A debug build on one core of a busy machine took 220 to 247 µs of processor time for a pacs.008 of 3.2 KB. One Python process sent 1,917 to 2,138 a second, in three runs of 6,400.
