# The operator's folder undid what the ledger had

**Found by** two models, one testing the operator's tools and one trying suspects.

| how it showed | cause | fix |
| --- | --- | --- |
| `mirror revoke` was killed as it committed. Its repeat gave `not_found` | an unlisted name was refused before the folder was mended | a mirror that the folder knows is revoked again and refiled, with the plan just used too. A mistyped name is still refused |
| `mirror admit --all` then let that mirror in | only the folder was asked what had been revoked | it also leaves out what the ledger has as removed |
| `spare add` from an older copy put a spare back in its old site, so payments settled in one site where two were needed | it restated the folder's site, as did `mirror admit` and `keeper add` | a node gets the folder's site only if the ledger has none for it |
| A killed `init --add` then said that all was prepared, and `operator.toml` lacked the node | a folder with a `node.toml` passed for whole | a folder has the file `unfinished` until it is whole, and a repeat finishes it |

The ledger's list of removed nodes cannot tell a repeat from a typo: a refused revocation is recorded too, to turn back late admissions.

**What is left.** The ledger knows no removal from before format 4. Nothing locks `operator.toml` against two commands at once.

**Cost.** `mirror revoke --all` also files as removed the mirrors that were prepared and never admitted. `mirror admit` and `keeper add` read the directory first.

**Tests.** `field/keys/test_whole_revocations.py`, `field/membership/test_older_folders.py`.
