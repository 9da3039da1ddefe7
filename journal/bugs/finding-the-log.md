# Finding the log without a listing

Open segments lie in `ledger/` among all sealed ones, so a start listed the whole history several times.
The options were weighed on paper.

- **Follow the heads from `reach`.** No new file. But after an old backup is copied over a data
  directory, the chain ends at a leftover and looks like a clean, shorter log, which a listing would
  have seen through.
- **A synced note, written before each new file.** The same flaw, and two more syncs on the write path.
- **A note tied to the folder's times** (kept). Any change by anyone else voids it. The kernel's own
  time is too coarse, since a change in the same tick leaves it as it was, so the node sets a time of
  its own after each change.

The first version wrote the note whenever it was read, and a test found that a refused recovery then
changed the disk. It is now written only when the folder is synced.

# Counting only what is durable

After a failed sync Linux keeps the pages readable and marks them clean, so a restart read an entry,
synced with nothing to write, and counted it. Copying the file and renaming it needs room, which a
full disk lacks. Writing it over itself needs none, and a torn write of the same bytes harms nothing.
It costs one write of the open segment, 60 MB at most, at each start. The memory disk now fails syncs
in that way; no real device was made to.
