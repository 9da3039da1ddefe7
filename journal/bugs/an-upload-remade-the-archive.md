# An upload made the archive's folder afresh

**Found by** running the process tests with delays in syncs and renames. One could not move the archive back, since its place was taken.

**Cause.** Each write made any folder that it lacked. An upload that was under way when the archive went left an empty `ranges/` in its place.
Nothing counted as archived, since the marker is checked again afterwards. Every test that moves a running service's archive had this race.

**Fix.** A node makes a folder in its archive only while the marker is there, or for the marker itself.

**Cost.** One more look at the marker for each new folder.

**Test.** `a_node_makes_no_folder_where_its_archive_was`.
