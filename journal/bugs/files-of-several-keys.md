# A revocation took only a file's first certificate

**Found by** a model, testing the operator's tools. A bank reported two stolen keys in one PEM file. `key revoke` exited 0, and the second key then paid.

**Cause.** The file was read like a caller's own certificate, of which only the first counts. So it was by `key rotate` and `bank resume --revoke`.

**Fix.** All three revoke every listed key in the file, and the first two print the fingerprints. A key that nobody holds, such as an issuer's, is passed over.
A file with no listed key, or with a garbled certificate, is refused. So is a rotation of several holders' keys.

**Cost.** None. **Test.** `field/keys/test_whole_revocations.py`.
