# 500 and 1,000 mirrors

## The question for many machines

A mirror of 10 million accounts needs most of a gigabyte, so one machine of 125 GB cannot hold 500. If 500 and then 1,000
restart at once from old snapshots while banks pay, is the slowest current within twice a plain fetch? Do the replicas send
at most two snapshots' worth, and does the payments' p99 rise by half at most? Are all current within 5 s of an unattended recovery?
