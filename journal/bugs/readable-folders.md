# Folders of payments that every local user could read

A model, testing the operator's tools, recovered a service with no archive under umask 022. `service.opening/` had mode 0755, and
so had the archive that `cluster up --from` makes. Both were made by their first write, and not by `create_private` as a node's
folder and a backup are. That call is the fix, at no cost.

That left the folders that existed already. Now `backup` shuts others out of the folders that it fills, `cluster up` out of its own archive, and every command that calls the service from the operator's folder out of
`service.opening/`. The group keeps its rights. `--to` itself keeps its mode, since it may be `/mnt`. An archive that the operator made is his to protect, since the nodes may write there as different users.
The tests are in `field/keys/test_private_folders.py`.
