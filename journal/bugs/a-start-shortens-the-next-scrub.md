# After a start, the scrub leaves segments unread for two days

**Found by** a model, testing the operator's tools. **It is open.**

A replica with more than 1,024 segments was restarted. Two segments then rotted, and after 45 hours neither was mended. With no restart, both were.

**Cause.** The start fixes what is left to read, for its sample. The next day's pass reads only the rest of that.

**Test.** None, for [the same reason](an-unreadable-segment-ends-the-scrub.md).
