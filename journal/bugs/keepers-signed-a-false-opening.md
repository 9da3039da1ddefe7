# Keepers signed a false opening or certificate

**Found by** two models, testing signed orders and the keepers' guard. With `recover_after`, an intruder on the spares minted successors that no sound node makes.

| his successor | what followed |
| --- | --- |
| a block signed for term 7 | No clean machine could read a keeper's log. |
| dated ten years ahead | Every signed payment was refused. |
| a keeper's site moved | The unsigned change stood. |
| the real service's scope, on a copy | A bank's client signed for the real service. |
| a certificate with no epoch | Every keeper took itself for emptied. |

**Cause.** A keeper checked the fields that somebody had thought of, and the rest were free.

**Fix.** It [makes the opening, the certificate and the lineage again](../decisions/keepers-remake-an-opening.md), and records only the same bytes. It takes a log only from sources that have signed a report.

**Elsewhere.** A delivered succession was compared with its certificate only by key, so he could hand over another certificate after the record. And any list of keepers that he added to the lineage named donors of a log. A keeper now goes on under the signed certificate, and refuses a lineage whose last list is not the successor's.

**Cost.** One more execution of the opening block on each keeper. No format or message changes.

**Tests.** `crates/kedge/tests/e2e/scenarios/doctored/keepers/openings.rs`, whose successors `by_falling_silent_he_drops_no_payment_lists_no_node_and_gets_no_rival_successor` tries. `field/upgrades/test_earlier_minters.py` has those of 0.6.0.
