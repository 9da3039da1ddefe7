# 0.5.0 beside 0.4.0

Commits 908a223a and 1f7f5ea7, run in turn three times, on a virtual machine of 32 AMD EPYC cores that ran nothing else.
Its host was shared: the cores waited for it for 1, 46 and 18 s in all in the rounds of 0.4.0, and 3, 55 and 10 s in those of 0.5.0.
No run is left out.

## Payments

Every run passed its audit. 0.4.0 has no keepers or ids, so only 0.5.0 ran the last three.

```sh
B="kedge bench payments --accounts 1000000"; I="--keepers 5 --ids random"
$B --peak --batch 8192 --references short --seconds 6                         # short
$B --peak --batch 8192 --seconds 3                                            # long
$B --batch 1 --seconds 6                                                      # single
$B --peak --batch 8192 --references short --seconds 2 --fault kill-leader     # kill
$B --peak --batch 8192 --references short --seconds 6 $I                      # short, keepers
$B --batch 1 --seconds 6 $I                                                   # single, keepers
scripts/bench-link 1gbit --peak --batch 200 $I --accounts 100000 --seconds 3  # link
```

| run | release | payments a second | p50, ms | p99, ms | the leader's cores | the busiest follower's |
| --- | --- | --- | --- | --- | --- | --- |
| short | 0.4.0 | 789162, 692224, 748202 | 143.4, 163.8, 151.6 | 189.4, 218.1, 198.7 | 6.35, 6.10, 6.30 | 2.78, 2.43, 2.48 |
| short | 0.5.0 | 1022634, 959829, 1004885 | 108.0, 113.2, 109.6 | 185.3, 213.0, 173.1 | 5.02, 4.82, 5.03 | 2.89, 2.64, 2.76 |
| long | 0.4.0 | 431445, 360448, 360448 | 260.1, 317.4, 319.5 | 325.6, 385.0, 376.8 | 6.06, 5.92, 5.87 | 2.01, 1.87, 1.99 |
| long | 0.5.0 | 589824, 496981, 557056 | 183.3, 215.0, 199.7 | 303.1, 309.2, 257.0 | 5.27, 4.93, 5.13 | 2.71, 2.54, 2.69 |
| single | 0.4.0 | 29983, 29927, 30075 | 7.9, 10.2, 9.2 | 13.2, 47.4, 18.0 | 2.79, 3.21, 3.06 | 0.51, 0.61, 0.58 |
| single | 0.5.0 | 29919, 29911, 29967 | 8.5, 11.9, 9.6 | 12.9, 26.9, 15.8 | 2.67, 3.10, 2.92 | 0.54, 0.67, 0.63 |
| kill, before | 0.4.0 | 811008, 561152, 802816 | 139.3, 204.8, 140.3 | 189.4, 675.8, 180.2 | 6.38, 5.63, 6.48 | 2.60, 2.21, 2.60 |
| kill, before | 0.5.0 | 1126400, 962560, 1032192 | 97.3, 111.1, 108.0 | 133.1, 510.0, 602.1 | 5.23, 4.78, 5.03 | 2.90, 2.62, 2.74 |
| kill, after | 0.4.0 | 724992, 499712, 655360 | 121.3, 176.1, 133.1 | 626.7, 692.2, 688.1 | | |
| kill, after | 0.5.0 | 946176, 864256, 847872 | 92.2, 101.9, 100.4 | 561.2, 540.7, 528.4 | | |
| short, keepers | 0.5.0 | 410965, 417792, 436906 | 264.2, 262.1, 246.8 | 483.3, 434.2, 466.9 | 4.48, 4.49, 4.60 | 1.97, 1.81, 1.86 |
| single, keepers | 0.5.0 | 30033, 30042, 29996 | 12.2, 14.1, 13.0 | 26.9, 54.5, 33.3 | 3.30, 3.60, 3.47 | 0.56, 0.59, 0.58 |
| link | 0.5.0 | 59666, 59466, 59333 | 47.1, 47.1, 47.1 | 54.0, 54.3, 53.0 | 1.63, 1.77, 1.75 | 0.56, 0.60, 0.59 |

| ms | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| the longest silence in "kill" | 435, 485, 470 | 436, 436, 459 |
| an old page after "short", p50 | 12.29, 15.17, 14.91 | 8.10, 9.86, 8.19 |

The manual had given 0.3.0's figures from another day: 596,000 to 747,000 a second for "long", and a p50 of 4.8 to 5.4 ms
for "single". Neither release reached those here. TigerBeetle and nodes of 4 cores were not run.

## Restore and restart

One replica on 4 cores, with 10 million accounts. Each release made a history, and 0.5.0's script ran both programs.
0.5.0's `synth` makes other ids, so only the first two columns compare. The page cache was cold; the host's may not have been.

```sh
kedge synth --dir h --size 4GB --accounts 10000000 --snapshots ends --archive $PWD/h/archive
scripts/bench-cold h
```

| | 0.4.0 | 0.5.0, on 0.4.0's history | 0.5.0, on its own |
| --- | --- | --- | --- |
| restore: indexed, s | 0.58, 0.62, 0.58 | 0.39, 0.39, 0.40 | 0.45, 0.48, 0.44 |
| the whole command, ms | 4164, 5127, 4770 | 4591, 5184, 5014 | 4060, 4417, 4505 |
| user + system, s | 5.48+3.87, 5.75+4.73, 5.40+4.54 | 5.64+2.36, 5.86+2.91, 5.62+2.75 | 5.71+2.56, 5.95+2.73, 5.82+2.96 |
| page faults | 941670, 941378, 940966 | 216579, 214457, 197140 | 212065, 232046, 215563 |
| peak, MiB | 1041, 1043, 986 | 1124, 1078, 1071 | 1183, 1201, 1224 |
| resident at the end, MiB | 813, 815, 812 | 866, 856, 851 | 963, 954, 952 |
| read, MB | 258.8 | 258.8 | 321.3 |
| restart: indexed, s | 0.48, 0.55, 0.50 | 0.37, 0.35, 0.38 | 0.44, 0.42, 0.42 |
| the whole command, ms | 551, 624, 594 | 451, 433, 457 | 516, 508, 488 |
| user + system, s | 0.79+0.92, 0.82+1.09, 0.86+0.94 | 0.92+0.29, 0.86+0.31, 0.88+0.34 | 1.14+0.32, 1.11+0.33, 0.97+0.38 |
| page faults | 308205, 308228, 308740 | 15888, 15931, 15801 | 16197, 16089, 14231 |
| peak, and resident at the end, MiB | 600, 600, 600 | 620, 615, 622 | 717, 719, 713 |
| read, MB | 449.4 | 449.4 | 463.2 |

The restore itself is a third shorter, but the command around it is no faster. Its other 4 s were not profiled.
Memory while seeding mirrors, and 100 million accounts, were not run.
