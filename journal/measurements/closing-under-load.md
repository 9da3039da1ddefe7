# A day closes under load

Measured by a model on a5ee8088, a release build: seven replicas and five keepers as processes on one machine of 32 cores, on tmpfs, with signatures required. Other work kept the load average between 465 and 992, so the latencies say little, and each closing is set beside a run with none.

Each run had a new service, and `kedge bench payments --dir DIR --seconds 12 --accounts 100000 --ids random --references short`, which offers 30,000 payments a second from 14 banks and then audits them. For a closing, `kedge policy --day-ends` named the next minute, so the date ended by itself 5 to 6 s into the measured stretch. The runs are in order.

| a day closes | load | payments a second | longest time with nothing acknowledged, ms | p99, ms | `kedge day report` as a table, JSON and CSV, ms |
| --- | --- | --- | --- | --- | --- |
| no | 477 | 30,578 | 32 | 123 | |
| yes | 465 | 31,480 | 54 | 259 | 86, 132, 67 |
| no | 517 | 31,516 | 43 | 197 | |
| yes | 709 | 27,751 | 71 | 1,843 | 80, 71, 64 |
| no | 798 | 29,245 | 63 | 2,408 | |
| yes | 925 | 28,815 | 95 | 823 | 119, 124, 143 |
| no | 992 | 28,679 | 70 | 1,122 | |
| yes | 945 | 28,758 | 76 | 643 | 94, 95, 159 |

No gap passed 100 ms. Each closing's gap was 6 to 32 ms longer than that of the run before it. The load also rose over the series, and the benchmark does not say when its gap fell, so these runs cannot say how much of that the closing costs. The last five runs carried 2% to 8% less than 30,000.

The reports had all 14 banks, and their times include starting the program. Those days ended between seqnos 303,000 and 362,000. No larger day was timed, but a report reads only its closing's own leaves.

## Ordinary callers

On the same build, curl 7.88.1 and the `HttpClient` of OpenJDK 17.0.18 each paid through the gateway over TLS, under a certificate with an intermediate. They were given only their key and the root. `kedge approve` signed with each of two keys that share a label on one SoftHSM token.
