# Operators' keys in tokens

**Problem.** The keys that approve a recovery had to be plain files, and banks keep such keys in hardware.

**Decision.** `kedge approve` signs through PKCS #11, with `cryptoki`, or opens encrypted PKCS #8, with `pkcs8`.
They and `rpassword` add 32 crates. Signatures keep their form, so no node changes.

| question | chosen | rejected |
| --- | --- | --- |
| Which commands? | Only `approve`, which needs no network. | TLS from a token: running a command is no approval. |
| Where is a token's list of signed plans? | In the home folder, by the key's fingerprint. | Beside the certificate: each copy of the office would have its own list, and let the key approve a rival. |
| Remember first, or sign first? | Sign, remember, and only then write the signature. | Remember first: a mistyped PIN would count as an approval, and bar other plans. |

The list does not travel with the token. Keeping it in the token was not tried.

**A wrong guess.** The first test took a plan with one more `--supersede` for a rival, and the token signed it.
That is the rule: a plan may supersede more than the last. The rival is the first plan, once the second is signed.
