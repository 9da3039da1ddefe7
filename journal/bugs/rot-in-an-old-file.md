# Rot beside an old file let it pay again

Found by a model, testing the clients.

**How it showed.** One bit flipped in the archive, in a gateway's payment just after last week's file. The whole file was paid again, with exit 0.

**Cause.** An old hole was passed over if the files' requests before and after it were neighbours, judged by their first rows. Rot takes whole
tiles, so the hole had the end of the request before it. The file was not found whole, and looked new.

**Fix.** A request that touches the hole makes it count if all of its rows that can be read are this file's. Other files are still paid.

**Cost.** Those two requests are read, for each old hole.

**Test.** `test_rot_beside_an_old_file_stops_that_file_alone`.
