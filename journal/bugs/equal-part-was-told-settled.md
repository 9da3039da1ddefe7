# The second half of a return was told ACSC, and was not paid

**Found by** a model, testing against public samples. Two returns of 50.00 had no `RtrId`. Both got ACSC, and 50.00 came back.

**Cause.** A missing `RtrId` goes into the payment's id as empty text, so the second was a repeat.

**Fix.** Such a part is the recorded one only under the same `MsgId` and `CreDtTm`. Otherwise it gets no status, and is told to give an `RtrId`. So does its twin in one message, and a pacs.028 that names another message. A return of the whole amount has no equal part, so it is still known in any message. Ids are unchanged: with `MsgId` in them, a resent return would be paid twice.

**Test.** `test_an_equal_part_with_no_id_is_not_told_that_it_has_settled`.
