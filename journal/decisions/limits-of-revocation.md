# What a revocation cannot reach

In each case two runs differ only in a change that one party has not heard of. It has the same bytes in both, and so acts alike.

| limit | why no fix exists | what bounds it |
| --- | --- | --- |
| A replica that is removed while it is down keeps the service key | Nothing can erase a file on a machine that is off | It erases the key when it runs. A lossless recovery retires the key, and banks follow by themselves |
| A caller that checks only TLS believes a revoked mirror's key | It judges by `service.pem` and the certificate, and neither changes. Certificates that `service.pem` does not certify would shut such callers out of honest mirrors too | Kedge's clients ask for proof of admission. A recovery ends the certificate |
| A node that is closed or cut off gives its status and metrics to a key that was revoked meanwhile | It cannot tell that key from the monitor's or a bank's, and an outage is when those need the status. Refusing all would blind the operator | They name no bank or payment. Every other read needs a majority's confirmation, and so is refused |
| A removed replica with a copy of its keys can sign a grant for one that has missed the removal | To that one it is a listed replica, whose grants are how an emptied replica learns its peers. Asking a majority first needs the very list that the grant brings | An honest one erases its keys. A replica that knows of the removal takes nothing from it. A recovery retires the key |
| The thief of a replica's own key and the retired service key can feed false blocks to a replica that sleeps through a recovery, which then stops the service | The sleeper takes him for its leader. Its disk is then, byte for byte, that of the one good disk after the others were rolled back and recovered. To ignore it would hide that loss | Nothing is lost or forged in the new ledger. A recovery with the seqno that the status names ends the stop, and that witness is then ignored |
| A machine that has never served, nor reached the service since, obeys a revoked operator | Its files are the same either way | It asks every second, and the restored ledger refuses the key |
| A receipt confirms a guess at a neighbour that 0.1.0 recorded | The unsalted hashes are under signed roots, and every path to those roots holds them | Every later transaction has a salt |
