# A settled transfer was answered AM05

**Found by** a model, testing the clients. A pacs.008 with 32 prefixed attributes in its supplementary data settled. Under a new `MsgId` it got RJCT AM05, and from then on so did the first message. A bank that is told so pays again.

**Cause.** The gateway knows a repeat by the copy that is stored with the payment. Copying declares a namespace for each prefixed attribute, and escapes apostrophes. So the copy could break limits that the message had kept, and what could not be read counted as another payment. A copy could also be readable and differ, if the message had both SWIFT's namespace and ISO's.

**Fix.** Only its 8 KiB bound a stored copy's tags. And no transfer is paid until its copy has been read back as that same transfer; otherwise it gets FF01. So a payment whose attachment reads otherwise, or not at all, was not made from the transfer in hand.

Writing shorter copies would have mended these inputs, but not shown that there are no others.

**Cost.** Each transfer's copy is parsed once more, when it is paid and when it is passed on.

**Test.** `field/gateway/test_supplementary_data.py`.
