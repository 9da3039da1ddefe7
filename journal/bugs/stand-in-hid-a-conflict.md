# A stand-in made another payment with its id pass for settled

**Found by** a model, testing the clients.

**How it showed.** A loss took a rejection, and a stand-in used up its id. A quite different payment was then sent with that id. `kedge pay` listed the first one's settled retry for it, and exited 0.

**Cause.** Any conflict with a stand-in was taken for the row's own rejection.

**Fix.** That needs the same accounts, amount, currency and reference. Any other row gets `id_conflict`.

**Cost.** A folder that never saw the rejection makes the stand-in from the corrected row. The uncorrected one then gets `id_conflict` too, since nothing tells it from a stranger. `kedge payment` shows its retry.

**Test.** `test_another_payment_under_a_stand_ins_id_is_not_called_settled`.
