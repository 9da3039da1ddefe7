# `init` aborted if its folder's name was not UTF-8

**Found by** a model, reading the code. The service was made, and the command then aborted. `key new` had the same mistake.

**Cause.** A path was put into the JSON reply as it was. **Fix.** Other bytes are replaced there, at no cost.

**Test.** `test_a_folder_whose_name_is_not_utf_8_is_prepared`.
