# A seat refused every rerun of an approved recovery

Found by the simulation's random disasters: seed 118.

One of three seats restarted after it had installed the new identity, and before it had recorded it. The keepers' record is the one
that counts, so the command published the identity, and was then killed. A rerun of a published plan only opens it. The seat had
forgotten the approval and had no record, so it refused, and the other two could not hold a roll call. The service stayed closed
until someone gave that seat the certificate by hand.

A replica now also opens a successor that the keepers have signed for, since they sign only what was approved.
`stories/approvals.rs` has the test.

By reading, the same steps still need the certificate by hand after an attested recovery or a choice among rival branches. Nobody
follows those by the keepers' signatures alone.
