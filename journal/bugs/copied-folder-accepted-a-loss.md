# A copy of the operator's folder accepted a loss for a bank

**Found by** a model, testing the fixes to the clients.

**How it showed.** A bank's payment was lost. The bank was given a copy of the operator's whole folder, and paid on.

**Cause.** The list of identities that `kedge recover` has published counted as a person's decision wherever it lay. So did a state that had taken such a decision in.

**Fix.** Each line of the list names the list's inode, and what the recoveries so far admit. The state keeps the line. In a copy the inode differs, so the line decides nothing, and its loss halts a bank until it accepts. The operator's own commands work in any copy, as he may need one in a disaster.

A path would not do, since every machine may keep the folder in the same place. Nor would the caller's key alone, since a local cluster's banks call from the operator's folder.

**What no fix can do.** An image of the whole disk has the same inodes, and a folder with only the certificate is a new bank's.

**Cost.** A new bank that starts from such a copy halts once, if the list has a loss. So does a bank that calls from the operator's folder after that was restored.

**Test.** `test_a_copy_of_the_operators_folder_accepts_no_loss`.
