# An interrupted Python client stops paying for good

**Found by** a model, testing the libraries with signals whose handler raises. After some hundred, the client reached none of three replicas.

**Cause.** A node is marked while it is being checked. An interrupt before the check's thread had started, or just after its outcome was taken, left the mark for ever. Two locks could be left held likewise.

**Fix.** A check that never began is called off, and one that has reported is unmarked even if its outcome was lost. The locks' releases are arranged before they are taken.

**Test.** `test_no_interrupt_of_a_check_makes_a_client_give_up_its_node` in `python/tests/test_retry_rules.py` interrupts at each line in turn.
