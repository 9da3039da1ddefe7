# What a revocation cannot reach

In each case two runs differ only in a change that one party has not heard of. It has the same bytes in both, and so acts alike.

| limit | why no fix exists | what bounds it |
| --- | --- | --- |
| A replica that is removed while it is down keeps the service key | Nothing can erase a file on a machine that is off | It erases the key when it runs. A lossless recovery retires the key, and banks follow by themselves |
| A caller that checks only TLS believes a revoked mirror's key | It judges by `service.pem` and the certificate, and neither changes. Certificates that `service.pem` does not certify would shut such callers out of honest mirrors too | Kedge's clients ask for proof of admission. A recovery ends the certificate |
| A node that is closed or cut off gives its status and metrics to a key that was revoked meanwhile | It cannot tell that key from the monitor's or a bank's, and an outage is when those need the status. Refusing all would blind the operator | They name no bank or payment. Every other read needs a majority's confirmation, and so is refused |
| A receipt confirms a guess at a neighbour that 0.1.0 recorded | The unsalted hashes are under signed roots, and every path to those roots holds them | Every later transaction has a salt |
