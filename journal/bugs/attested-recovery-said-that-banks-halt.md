# An attested recovery said that banks could not follow it

Found by the simulation's random disasters, once they had keepers: seeds 10 and 54.

Operators approved a recovery through a bare majority of keepers, with `--disks-intact` and `banks_follow = "approved"`.
The dry run said that banks would follow, and they did. But the report said that they could not, and told the operator to
hand every bank the certificate.

Banks follow such a step by its plan, which needs the new replicas' word that the identity has opened. The command waited
for that word only if nobody had signed the succession, and keepers sign an attested one for each other. It now waits
whenever the new link admits something that a person must decide on.
