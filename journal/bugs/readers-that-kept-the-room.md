# Readers that kept room from others

**Found by** a model reading the code, and shown by another under load.

| how it showed | cause | fix |
| --- | --- | --- |
| 120 callers asked for long pages over HTTP/1.1, and were paused. Their bank's other pages got 503 for as long as they stayed connected | Nothing limited the writing of a reply | The kernel ends a connection that has taken nothing for 30 s. A timer on the write would also hit slow readers, since a full socket wakes its writer only when a third of it is free |
| One bank paged on 39 mirrors, and another got 503 for two reads in three, checkpoints among them | A replica had 64 places for all the mirrors' reads | Callers share those as they share memory. Checkpoints and manifests have places of their own |
| Lists of 10,000 accounts under load took another bank's p99 from 8 ms to 120 ms | Each account was sought in every uncommitted change, while payments waited | The changes are read once for the whole list |

**Cost.** One caller gets 32 reads at a replica through mirrors. An HTTP/1.1 connection also ends if its link is dead for 30 s. Each request may copy its bank's name once more.

**Tests.** `field/reads/test_shares.py`. The third changes no answer, and its time was not measured again.
