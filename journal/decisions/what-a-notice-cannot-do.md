# What a notice cannot do

The last resort cannot fence keepers that are gone, so it leaves a notice in the archive. Two known issues asked more of that notice. The first is now a [stated limit](../../docs/promises.md#if-most-keepers-are-lost-too).
The second stays a known issue: the obvious fix is wrong, but no other is ruled out. Both tests still fail as expected.

## Lost replicas that return with most of their keepers

They pay until they have read the notice. Compare two worlds: a power cut of every node, with an archive that is slow or away; and the same, with a last resort meanwhile. Until the archive answers, every node that
returned sees the same in both. So they wait in both, or pay in both.

Waiting would make every restart depend on the archive, and whoever can write there could keep the service closed with junk in the notice's place. A longer wait only moves the line. The wait stays at a second.

## The last resort from an old `office/`

A recovers to B, whose machines are then off, and which never reached the archive. An old folder recovers A to C. B returns with its keepers, and could read A's notice.

But B would read the same in worlds where it is the true service: one operator ran an unused plan for A late, on copies; or the operators went past a clone's notice on purpose when they made B. Only a clock tells which came first.
If B stopped, any old approval of any ancestor would end every later identity, for ever. So a notice ends only what it names, and what continues that without an operator's decision.
