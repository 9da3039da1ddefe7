# Recoveries that judged too late, or by too little

**Found by** models, testing the last resort, imports and rival branches.

| how it showed | cause | fix | test, in `field/keepers/` |
| --- | --- | --- | --- |
| The last resort from an old `office/` listed a removed keeper again | the new keepers were chosen before the ledger's lists were known | the restore before the fence reports those lists | `test_new_keepers.py` |
| One operator imported onto emptied replicas, though the file needed two | emptied machines know no operators | the command checks the approvals by the imported directory. That stops a mistake, not a doctored command | `test_imports.py` |
| An import onto keepers with a ledger failed after it had published | nobody asked them | they are asked first | `test_imports.py` |
| An attested recovery that was killed once it had published did not open beside a restarted seat | that seat did not take the keepers' signatures for such a link | it does | `test_reruns.py` |
| Among rival branches, the advice dropped the one that the archive had | only keepers were counted | the archive's end chooses, after the operator's floor | the command's model |
| The run took another branch than was offered, if the archive had gone meanwhile | the offer named only a seqno | it names the branch's end too | `test_offered_branch.py` |
| With a keeper of 0.5.0 on the shorter branch, the dry run passed and every run failed behind its fence | an old keeper was known only by what it lacked | its release is taken from the connection | the command's model |
