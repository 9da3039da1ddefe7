# Folders of payments that every local user could read

A model, testing the operator's tools, recovered a service with no archive under umask 022. `service.opening/` had mode 0755, and
so had the archive that `cluster up --from` makes. Both were made by their first write, and not by `create_private` as a node's
folder and a backup are. That call is the fix, at no cost. A folder that exists keeps its mode,
except that a recovery shuts others out of a `service.opening/` that 0.3.0 made.
The tests are in `field/keys/test_private_folders.py`.
