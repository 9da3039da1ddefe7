# Sound keepers that started with the newest certificate called themselves damaged

**Found by** a model, testing the fixes to the keepers. The power failed just after a recovery had published, and every node was given the new
`service.pem`. No keeper counted again, and only `--without-keepers` was left.

**Cause.** [An earlier fix](damaged-keepers-woke-each-other.md) compared the pledge's identity with the note after that had taken up the new certificate.

**Fix.** The note lists every identity that the keeper has had, and only one that it has never heard of shows a loss. Comparing with the stored note alone
failed for a keeper that restarted before it had loaded the new ledger. A pledge under an earlier identity also shows that a missing log is no loss. For that, the pledge
is synced when its identity changes, and a keeper that cannot write it then stops.

**Not done.** Adding the identity that is left to those that have ended. A certificate that was handed by mistake could never be taken back.

**Cost.** One sync at each keeper, on a recovery's path; not measured. **Test.** `field/keepers/test_handed_certificates.py`.
