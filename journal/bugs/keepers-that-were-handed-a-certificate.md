# Sound keepers that started with the newest certificate called themselves damaged

**Found by** a model, testing the fixes to the keepers. The power failed just after a recovery had published, and every node was given the new
`service.pem`. No keeper counted again, and only `--without-keepers` was left.

**Cause.** [An earlier fix](damaged-keepers-woke-each-other.md) compared the pledge's identity with the note after that had taken up the new certificate.

**Fix.** It is compared with the note as that was stored. A pledge under an earlier identity also shows that a missing log is no loss. For that, the pledge
is synced when its identity changes, and a keeper that cannot write it then stops.

**Not done.** Adding the identity that is left to those that have ended. A certificate that was handed by mistake could never be taken back.

**What is left.** A keeper that stores a handed identity, and restarts before it has loaded that ledger, still calls itself damaged.

**Cost.** One sync at each keeper, on a recovery's path; not measured. **Test.** `field/keepers/test_handed_certificates.py`.
