# Telling a torn end from damage

## The problem

After a power loss a log may end in half an entry, which must be dropped, or the service never
restarts by itself. A log may also have rotted, and then dropping the bad entry and all after it turns
acknowledged payments into payments that never were. The two can look alike.

## Options

None of these is a question of speed, so they were weighed and not measured.

- **Stop at the first bad checksum.** The usual way. It takes mid-log rot for the end.
- **Call it torn if no valid entry follows.** This finds mid-log rot, but a flipped bit in the *last*
  entry still passes for a torn end, and in an idle service that entry is an acknowledged one.
- **Note in each entry how far the log was synced.** Exact for all but the last write, but replicas sync
  at different moments, so their sealed segments would differ, and one could not repair another byte
  for byte or share an archive.
- **Ask what an unfinished write can leave** (kept): a file that ends early, or sectors of zeros. A
  frame that is whole and merely wrong was written in full, so it is damage even at the very end.

When in doubt the answer is damage, which costs a copy from a peer. The other mistake costs data.

## What it took

- A frame's header has its own checksum. Otherwise a flipped length makes an entry run past the end
  of the file, which is exactly what a torn one does.
- A flip in the last entry's header leaves no header to trust. But one flip cannot spoil both its
  length and its body's checksum, so if either still fits the remaining bytes, the entry was whole.
- Frames begin with `FF`, which UTF-8 never holds. Otherwise a bank could put a valid frame in a
  payment's reference, and make a torn end look like damage on all replicas at once.

A test flips a bit in every byte of a three-file log and requires damage each time. Another cuts the
power at every write and requires none.

## Holes

A disk may keep a later sector of an unsynced write and lose an earlier one. That read as damage, the disk
stopped counting, and a service of three, whose roll call needs every disk, stayed closed.

- **Note the synced length in a file that is never synced.** It is exact after a crash of the process, but
  may be half a minute old after a power cut, which is the case in hand. It also adds a write to each sync.
- **Take the holed disk for the one that may be rolled back.** That spends the margin in silence.
- **Ask the entries after the hole** (kept). If none of them signs anything in it as committed, and it has
  a sector of zeros, it is an unfinished write. Otherwise the disk keeps counting but offers no log until
  another's fills the hole: a shared entry after it, or one of the same term, proves the patch.

Both are needed. The others may have lost the same unsynced entries, and a follower's unsynced entries may
have been committed without it.

## Zeros that a bank wrote

**Found by** a model, reading the code while it tested the core, and by two that attacked the first fixes.

**How it showed.** A reference of NUL characters makes whole sectors of zeros. With one in the last block, a flipped bit in that block
passed for an unfinished write. A service of one then opened without 600 acknowledged payments, and said nothing.

**What failed.** Refusing such references would break banks that send them. Ignoring zeros within a reference made damage of a sector that
a power cut took from a long one, and a service of three stayed closed. Ignoring only those that run past a sector's boundary left two
ways through: NULs that fill a sector exactly, and rot in the bytes that mark a reference. No rule of the reader's can do. One file can come
from a synced block with NULs and a flipped bit, and from an unsynced one with text that lost a sector.

**Fix.** The writer says which (`store/zeros.rs`). After syncing an entry that holds a sector of zeros, and before acknowledging it, it
durably notes how far the file is synced. Zeros that the note covers excuse nothing, and all others may be lost writes. Zeros must also
lie in the bad frame itself: a lost write after it used to excuse its rot. A log in `set-aside/` has no note, so there zeros are damage.

**Cost.** Two more syncs for a batch with such an entry. Besides NULs, that is the few entries whose last zero bytes spill into a new
sector, such as 1 empty block in 256.

**Mirrors** kept no note at first, and a model that attacked the fix got `log_torn` from `rehearse` there, in place of a refusal. Taking all of
a mirror's zeros for damage would make `kedge lost` fail after its power cuts, and syncing before each such block is executed would let a
slow disk hold up reads. So the note follows its sync of each second, and a mirror now syncs as it stops, for 10 s at most. What a killed
mirror had not synced can still read as torn, as any unsynced write may.

**Tests.** `field/rollbacks/test_rot.py`, which failed all three ways before, and five in `crates/store/tests/store/log.rs` from `zeros_in_a_reference_…` on.

## What remains

A last entry whose final sector is zeroed after it was synced reads as torn, and so do a file that is
cut short and zeros among the last entries, which no block yet signs as committed. No reader can know better. That disk has been rolled back, which the protocol allows for.
A log that an earlier release wrote has no note until this one has opened it, nor has a copy of `ledger/` alone.
