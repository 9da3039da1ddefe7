# New replicas forgot the machine with the backup

**Found** by a model, testing the recovery. Every replica lost its disk, and the backup was put on a new machine that got no seat.
The replicas restarted before they had fetched from it. They opened, but old transactions gave 503, with an alarm, until the backup's segments were copied in by hand.

**Cause.** They knew that machine only from the fence, in memory. Neither their settings nor the directory named it.

**Fix.** With the opening, a replica writes the note `unseated`: the machines that were fenced with it and got no seat, and those of
earlier notes, 32 at most. Maintenance asks them for segments as it asks former replicas, and removes the note once the history is whole.
The note gives addresses only. It gives no rights, and takes no part in a roll call.

**Cost.** If a fenced machine gets no seat, each new replica writes one more synced file, side by side with the opening. It was not timed.

**Test.** `test_a_backup_on_a_machine_without_a_seat_is_fetched_after_a_restart` in `field/archive/test_stranded_history.py`, with and without a restart of the backup's machine.
