# With 2,000 dead mirrors, a recovery took sound replicas for dead

**Found by** a model, stressing the service.

**How it showed.** `kedge recover` took 27 to 40 s, nearly all on its own processor. Once it refused with `too_few_ledgers`.

**Cause.** Each mirror's silence was an event, each event brought a judgement, and each judgement compared every listed mirror with every other.
Replies were taken only once no change of health was left, so that time counted as the replicas' silence.

**Fix.** The command takes all that has arrived before it judges silence, and judges once for all the nodes that fell silent together. The mirrors are compared through a set.

**Cost.** None.

**Test.** `field/recovery/test_many_mirrors.py`.
