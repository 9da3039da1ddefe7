# Holds expired before their decider had read them

**Found by** a model, measuring 30,000 holds a second on a busy machine.

**How it showed.** Every bank read from one replica. The feeds fell 15 s behind, and holds of 7 s expired.

**Cause.** Holds came faster than that replica's readers were served.

**Open,** for want of speed. No answer is false and no request waits without end. The feed still gives every hold, with its `expires`; a late confirmation is told `expired`; and the payer has its funds back on time.
A read that gets no turn in 10 s is refused. To hold expiry back until the decider has read would let a slow bank keep another's money. So only speed helps, and spreading the feeds over the replicas gives that.

**Test.** `test_a_decider_whose_feed_is_behind_misses_no_hold_and_is_told_each_true_ending`, in `field/holds/test_expiry.py`. It has a late reader, and not that load.
