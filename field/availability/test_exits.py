"""A command that has done its work ends with the status that says so."""

from rigs.disks import preload
from rigs.service import expect

# Logs the call in which glibc can crash, if the thread exits at that moment.
DETACHING = r"""
#include <pthread.h>
#include <unistd.h>

int pthread_detach(pthread_t thread) {
    if (write(2, "detached a thread\n", 18) < 0) _exit(2);
    return 0;
}
"""


def test_a_command_detaches_no_thread_as_it_ends(site, service):
    preload(site, "detach", DETACHING)
    done = service.as_bank("balance", "B")
    expect(done.ok and not done.names("detached a thread"), "threads to be joined", done.text)
