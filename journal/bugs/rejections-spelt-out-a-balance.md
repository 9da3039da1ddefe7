# A group's rejections spelt out another bank's balance

**Found by** a model, testing the core.

**How it showed.** A bank sent 1 from one account and nearly 2^63 from another, as a group. The reason was `overflow` or `insufficient_funds`, by the payee's balance. Thirty requests gave that exactly, and the payee saw none of them.

**Cause.** Each member's payee was judged by the whole group's sum before the next member's funds were.

**Fix.** All members' funds are judged first. As with a single payment, only a bank that really has such a sum can now see `overflow`.

**Cost.** None.

**Test.** `field/holds/test_other_banks_secrets.py`.
