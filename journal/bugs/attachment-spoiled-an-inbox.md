# One attachment made a page of an inbox unreadable

**Found by** a model, testing ids, holds and the gateway. A pacs.008 with `<xml:note>` in it was passed on as ill-formed XML, so the payee could not reach the next cursor.

**Cause.** Names and namespaces were copied that our parser takes and others refuse.

**Fix.** A `Document` may have only plain ASCII names and namespaces. Any other attachment comes as a camt.054. At first we checked only a namespace's characters, and a model found that libxml2 refuses such as `urn:x:100%`. It must now follow the grammar of a URI.

**Cost.** A gateway refuses a message with such names, even in its supplementary data.

**Test.** `field/gateway/test_inboxes.py`.
