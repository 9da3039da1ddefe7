# `kedge pay` reported a rejection, and the payment then settled

**Found by** a model, testing the clients. A desk's clock was 16 s fast. Its first attempt was held up, and its second got `id_from_the_future`. The command said that the payment was turned away. The first attempt then arrived and settled, and the clerk's rerun paid again.

**Cause.** That refusal uses up no id, so it says nothing of another attempt.

**Fix.** After an attempt that went unanswered, the row and its group have no result. The command ends with `outcome_unknown`, and names the id to send again.

**Test.** `field/paying/test_doubt.py`.
