# Why the simulation leaves cores idle

The simulation took 16 minutes of a whole run, and was the last lane by 7. Alone on 32 cores, it kept only 10 to 14 busy.

Three of four sleeping seeds that we sampled were in `pthread_create`, waiting for the C library's lock on its cache of stacks. They came
from `reader::prefetch`, which starts up to 16 threads for each call. All seeds share one process, and so that lock.

A cache of 4 GiB (`glibc.pthread.stack_cache_size`) gained nothing on eight stories: 14.1 s against 12.4 s, once each.

CI runs it as three processes, and the simulation now says that all its sources are in memory, so that `prefetch` starts no thread. Asking each source was
rejected: most of the forty callers pass a closure and no source, and a dozen wrappers would have had to forward the answer.
