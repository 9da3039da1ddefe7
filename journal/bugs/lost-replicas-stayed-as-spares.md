# Lost replicas stayed listed after the recovery from ransomware

**Found by** a model, testing keepers. The replicas were switched off, the spares took over by themselves, and the operators recovered onto clean machines. The lost replicas
stayed as spares, read new payments, and got the service key at the next outage.

**Cause.** An unattended recovery lists lost replicas as spares. One by hand removed silent spares only if a current replica was dead too.

**Fix.** It also does if an unattended recovery made the identity, whether or not any seat changes. A spare that an approved plan places still stays.

**Cost.** A spare that is merely down during that recovery must be added again. **Test.** `field/unattended/test_after_ransomware.py`.
