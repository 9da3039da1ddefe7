# A block too long to pass on blocked a recovery

**Found by** a model, testing the keepers' guard.

An intruder gave two keepers a compressed block of 68 MB. Keepers pass entries on uncompressed, in replies of 64 MiB, so the others could not fetch it. With one keeper down, each recovery failed.

**Cause.** Only a segment's length was bounded, and not at all for its closing block. Keepers also signed an empty list of runs at any time, which gave him his filling.

**Fix.** A reply ends with a block that has transactions. So the bound is on such a block together with the entries since the last one: 56 MiB. A bound on each entry would have let him do the same with lists of members. Keepers sign no empty list.

By reading, a sound leader could pass that length too, with a night of empty blocks in a large segment. It now closes the segment after 16 MiB of them.

**Test.** `test_no_keeper_takes_what_it_could_not_pass_on`.
