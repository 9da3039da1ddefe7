# A replacement in one request cost its site

**Found by** a model, testing the operator's tools.

**How it showed.** A needed site's only working replica was replaced with an approval, while another site was down. Payments stopped until the newcomer had caught up, although the old replica ran and voted.

**Cause.** One approval serves one request, which lists the newcomer and unlists the old replica. Sites were counted from the list alone.

**Fix.** The ledger keeps a removed replica's site until a roster drops it, or it is removed by force. Until then it counts as before, and needs a witness after a restart like any other node. The status and a recovery's advice take a voter that is not listed for a site of its own, so neither calls its loss harmless.

**Cost.** It needs format 4 and rosters, so not a certificate from 0.1.0. If the old replica dies before its successor is cleared, the successor waits as the last node of a site does after a crash. So does the site's one other node if it restarts before the dead replica has lost its vote, even where every site is needed. A model found that, testing this fix. [No rule ends that wait safely](restarts-that-closed-the-service.md#waits-that-cannot-be-ended-safely): a recovery may have fenced both nodes.

**Test.** `test_payments_flow_while_a_needed_sites_replica_waits_for_its_replacement`, in `field/membership/test_handovers.py`.
