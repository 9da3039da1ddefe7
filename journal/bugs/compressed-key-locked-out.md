# A rotation locked the operator out

**Found by** a model, testing the operator's tools.

**How it showed.** `key rotate` took a certificate whose key was a compressed point, and revoked the old one. No command could then run.

**Cause.** A new certificate was put only to the nodes' verifier, which reads such a point. The commands' TLS library compares it with the private key's uncompressed one, and finds no match.

**Fix.** Such a certificate is refused.

**Cost.** A bank that could have used it with another client must write its key again.

**Test.** `field/keys/test_unusable_keys.py`.
