# Listings of a bucket that were not whole

**Found by** a model, testing in the field.

**How it showed.** A console's empty folder object made a recovery drop the open segment. A listing that got a 404, or a web page, counted as an
empty archive, and a loss was advised. A key with `//` refused the recovery, and a store that lists out of order hid the newest files.

**Cause.** The library strips a key's last `/`, so the folder passed for a file that sorted last and ended the paging. It reads any XML as an
empty listing. And "not found" was excused for listings as for files.

**Fix.** Listings start after `FOLDER/0`, and count only the folder's own files beyond the last name. A page that is out of order, or ignores its
start, makes the whole folder be listed. A 404 is a failure. An empty listing is believed only if a listing shows the marker, or there is none.

**Cost.** One more request for each empty listing.

**Test.** `field/archive/test_bucket_listings.py`.
