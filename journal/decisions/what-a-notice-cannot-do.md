# What a notice cannot do

The last resort cannot fence keepers that are gone, so it leaves a notice in the archive. Two known issues asked more of that notice. The first is now a [stated limit](../../docs/promises.md#if-most-keepers-are-lost-too).
Its test still fails as expected. The second is mended.

## Lost replicas that return with most of their keepers

They pay until they have read the notice. Compare two worlds: a power cut of every node, with an archive that is slow or away; and the same, with a last resort meanwhile. Until the archive answers, every node that
returned sees the same in both. So they wait in both, or pay in both.

Waiting would make every restart depend on the archive, and whoever can write there could keep the service closed with junk in the notice's place. A longer wait only moves the line. The wait stays at a second.

## The last resort from an old `office/`

A recovers to B, whose machines are then off, and which never reached the archive. An old folder recovers A to C. B returns with its keepers, and could read A's notice.

But B would read the same in worlds where it is the true service: one operator ran an unused plan for A late, on copies; or the operators went past a clone's notice on purpose when they made B.
If B always stopped, any old approval of any ancestor would end every later identity, for ever. For that reason this stayed open for a release.

**What tells them apart** is the archive itself. Once it shows B, every last resort finds B, and either refuses or names it. So only an identity that the archive has yet to show needs its ancestors' notices.

**Decision.** A replica that installs an identity notes its parent, and the parent's threshold, in `unseen`. While that note stands, it heeds the notices of those ancestors by `rules::notice::Line`. The note goes once the archive has
had the opening for two minutes, in which a rival that was without the archive too has posted its own.

| a notice of an ancestor | ends B |
| --- | --- |
| leads to B, or to an identity that B's own recoveries ended | no |
| was there at B's first look, just after it was installed | no: its operators went past it |
| any other, with an operator's signature and the approvals that the parent needed | yes |

| option | why not |
| --- | --- |
| No note: heed the parent's notice whenever the archive lacks B | An archive that is emptied, or whose writer deletes B, would bring every old approval back to life. |
| The command says which notices it went past | A recovery through keepers reads no archive, so it seldom knows. |

**Cost.** One small note at each installation, written beside the others. Until it goes, an unused plan for the parent can stop B as it could stop A. If the archive was away when operators went past a notice, B stops
once it is back; a further recovery then goes past it. A replica that joins B later has no such note, and like any other B pays until it has read the notice.

**Tests.** `test_an_older_office_ends_a_successor_that_it_knows_nothing_of`, and a story of the simulation that fails without the safeguard.
