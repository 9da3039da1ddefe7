# A recall or a return that misstated its original was passed on

**Found by** a model, testing against public samples. A payee read a recall of 5,000.00 for a payment of 100.00. A payer read that another invoice had come back whole.

**Cause.** `OrgnlIntrBkSttlmAmt` was never read, and a pacs.004 was never compared with its original.

**Fix.** Both are checked at both ends. The sender rejects such a return with AM09. If it is paid by another road, the receiver gets a camt.054 with the original's UETR.

**Cost.** A return that describes its original takes one more look-up at each end.

**Test.** `test_what_misstates_its_original_is_not_passed_on`.
