# A recovery seated three of seven clean machines, and ended the alarm

**Found by** a model, following the runbook. The replicas died, the service moved to its three spares, and those died too.

**Cause.** A recovery by hand filled as many seats as the last identity had, and its result then counted as the operators' choice.

**Fix.** It fills the full strength that the keepers report, and warns if it has too few machines.

**Test.** `field/unattended/test_after_ransomware.py`.
