# Disasters in regions

The runs behind [the manual's figures](earlier-figures-regions.md), of commit 2862659d. Seconds from the failure.

| fault | open | last Rust bank | quiet Python | busy Python | p90 normal | all in flight answered |
| --- | --- | --- | --- | --- | --- | --- |
| two regions | 1.378 | 1.599 | 1.683 | 2.221 | 2.25 | 3.413 |
| two regions | 1.391 | 1.631 | 1.784 | 2.080 | 2.00 | 3.534 |
| two regions | 1.406 | 1.672 | 1.666 | 2.180 | 2.00 | 4.000 |
| two regions | 1.407 | 1.714 | 1.999 | 2.153 | 2.00 | 3.113 |
| two regions | 1.411 | 1.660 | 1.590 | 2.289 | 2.25 | 3.862 |
| two regions | 1.394 | 1.635 | 2.021 | 2.265 | 2.25 | 4.058 |
| two regions | 1.434 | 1.720 | 1.985 | 2.173 | 2.00 | 4.053 |
| two regions | 1.401 | 1.690 | 1.690 | 2.344 | 2.00 | 4.224 |
| every replica | 1.402 | 1.623 | 1.659 | 1.897 | 2.00 | 2.968 |
| every replica | 1.413 | 1.633 | 1.930 | 1.933 | 2.00 | 3.052 |
| every replica | 1.394 | 1.645 | 1.563 | 1.987 | 2.00 | 2.922 |
| every replica | 1.360 | 1.660 | 1.620 | 1.976 | 1.75 | 2.899 |
| every replica | 1.401 | 1.613 | 1.843 | 2.046 | 2.00 | 2.973 |
| every replica | 1.464 | 1.717 | 1.938 | 2.354 | 2.25 | 3.257 |
| every replica | 1.389 | 1.704 | 1.643 | 2.081 | 2.00 | 2.995 |
| every replica | 1.401 | 1.673 | 1.728 | 2.126 | 2.00 | 2.934 |
| every replica; 50 mirrors | 1.395 | 1.607 | 1.682 | 2.107 | 1.75 | 3.078 |
| two regions; a million accounts | 1.552 | 1.826 | 1.794 | 2.178 | 2.25 | 3.113 |
| two regions; cut off | 1.444 | 1.713 | 1.683 | 2.268 | 2.00 | 3.561 |
| two regions; in memory on a busy host | 1.473 | 2.152 | 1.868 | 3.109 | 3.75 | 4.983 |
| every machine; approved at 2.644 | 4.460 | 4.838 | 4.725 | 5.123 | 5.75 | 6.235 |
| every machine; approved at 2.633 | 4.512 | 4.825 | 4.721 | 5.292 | 6.00 | 6.553 |
| every machine; approved at 2.659 | 4.486 | 4.822 | 4.868 | 4.984 | 6.00 | 6.450 |
| and two keepers; 2.653 | 4.503 | 4.799 | 4.766 | 5.106 | 5.75 | 6.335 |
| and a keeper rolled back; 2.678 | 4.556 | 4.918 | 4.916 | 5.161 | 6.00 | 6.498 |
| and the archive; 2.646 | 4.873 | 5.648 | 5.429 | 5.414 | 6.50 | 7.223 |

The run in memory was to show whether Python's four syncs at an adoption explain its lag. The host took a third of the processor time just then, so it shows nothing.

## Before the clients were mended

One run each, so these show causes and not sizes. [The decision](../decisions/following-under-load.md) explains them.

| state of the code | result |
| --- | --- |
| as it was, with Python banks of 64 threads at 3,000 a second | none of three runs had ended after 50 s |
| Python shares its checks | the same |
| Python's threads queue for the folder's lock; Rust stays at a node that is at work | two regions: Rust 1.76, Python 3.36. Every replica: open at 1.41, first payment at 2.83. Two other faults had not ended after 40 s |
| keepers keep their certificate; Python banks of 16 threads at 600; a million accounts, on a busy host | every replica: open at 1.68, first payment at 1.82, Python 2.52. Two regions: Rust 2.07, Python 3.53. Every machine: 5.4 and 7.0 s from the approval |
| one Python client watches for all | the table above |
