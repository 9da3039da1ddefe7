# A dry run without keepers let machines read from them for good

**Found by** a model, reading the code. `recover --without-keepers` named its machines in its first look, and keepers let them read until they restarted.

**Cause.** The look had two lists of machines. Only one ended after an hour, or with the operator's key.

**Fix.** The other list is gone. Only an admitted fence grants more.

**Cost.** None. **Test.** `stories/visitors.rs` in the simulation covers the one list that is left.
