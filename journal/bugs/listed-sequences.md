# The sequence that the ledger lists paid again

Found by a model, attacking the [move to lanes](mistyped-numbers.md).

**How it showed.** A single payment was repeated with the short sequence that `kedge transactions` lists for it, and with the desk's `--channel`. It was made again.
If that channel had used the number, the refusal advised paying anew.

**Cause.** The listed sequence is the lane's. Lanes were searched for it only with no `--channel`, and only while `command-line` had not reached it.

**Fix.** They are searched whenever the channel does not hold the payment under that number. The refusal first uses the number up. So a request of 0.3.0 that is still
on its way cannot land afterwards, and a program that reads its channel's next number gets another.

**Cost.** One or two more calls for a chosen number, and a search of five days if a lane is that long. If those cannot be read, the outcome is unknown. A new payment
that equals a lane's, and has its sequence, is refused, even if that one was rejected. So is the next number, if the lane's next is equal too.

**What is left.** After five days it pays again. A search of all history would let any old gap stop such numbers for good.

**Tests.** `field/paying/test_listed_numbers.py`.
