# Telling readers of an accepted loss, and paying a file once

## Cursors

After an accepted loss a payee that followed its pages kept 976 payments that no longer existed and missed 965, with
no error. A cursor must say which history it was read from.

| a cursor holds | verdict |
| --- | --- |
| the epoch | Wrong: a recovery from an older certificate uses epochs' numbers again. |
| the tree's root at its seqno | Exact, but a read of history for each page, and a new hash of unsalted leaves for a bank. |
| **the identity, whose successor's link says where it ended** | Chosen. It needs only the links, which are in memory. |

A plain seqno says nothing, so it is refused until the bank acknowledges. That is a change to the directory, so it
survives whatever the ledger survives and is lost with a later loss. I first meant to excuse a bank that was added after
the loss; but a bank whose own addition was lost is added again, and has read the most.

## Files

| to know a file again | verdict |
| --- | --- |
| a note on the sender's disk | Blind on another machine, and wrong after a loss. |
| offer it as the channel's last request | Free and safe, but remembers one file. Used for a named channel. |
| **a channel named by the hash of its payments** | Chosen. Its number also says how far a long file got. |

The price is that channels are never freed, so a bank gets about 3,000 files this way. Forgetting the oldest would be a
change to the rules of the state.

`variants` wrote 95 forms of two small files. None paid a wrong amount. The three that differed had other bytes in an id or
a reference, which are compared as sent. An unknown column is still refused: it may be a misspelt `credit_limit`.
