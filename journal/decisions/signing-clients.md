# How clients sign

**Problem.** An [order](format-5.md) names its bank and its scope, and a client knew neither. Its key may be in hardware that makes 200 signatures a second. And no refusal of an order may end the doubt about an earlier attempt.

| question | chosen | not chosen |
| --- | --- | --- |
| How does a client learn its bank's name? | The header `Kedge-Signer`, on the requests that check each connection anyway. A node of 0.5.0 gives none, and gets no order | `GET /v1/controls`: one more confirmed read before each first payment. A setting: every bank's program would have to change |
| The scope, under a certificate that gives none | The first replica's word, kept while the process runs | The verified chain. The same key signs it, so it proves no more against an intruder, and it needs an old segment |
| A key in a token | It is rustls's `SigningKey`, for handshakes and orders alike. Both run on a blocking thread | A second key for orders only. The one in the file would be listed too, and so could sign |
| Slow hardware | The batcher and the gateway wait until the key is free, and only then gather | Gathering first. All 16 channels then queue for the key, with a few payments each: 80 ms at 200 a second, by calculation |
| Refusals | All are 403, which both clients already took to say nothing of an earlier attempt | A list of codes in each client |
| A ledger whose time has leapt | An exempt author's request is booked unsigned. One who must sign gives the largest offset himself, and follows `error.now` within that | Following `error.now` freely: an intruder would get orders that are good next year. A fixed offset: the ledger's time stands still, so a model that tested it was refused 15 minutes later |
| Who is exempt in a new service | Nobody. `kedge cluster up` exempts all, but does not write that into its `cluster.toml`, which people copy | Telling real machines from others by their addresses |

**Limit.** A test copy that 0.5.0 imported has a certificate with no scope until its next recovery. An intruder there can tell a client that starts anew that it is the original. So a bank should not use its real key on such a copy.

**What failed.** The API copies only the headers that it knows, so it never saw `Kedge-Signer`. Clients then signed only after a 403, which also carries that header. Every test with required signatures passed. A test that looked for an exempt bank's `signed_by` found it.
