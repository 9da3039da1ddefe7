"""A network of one test's own, in which single links can be cut. Needs root, `ip`, `nft` and `tc`.

The firewall tells the nodes apart by their group ids: each runs under the number of its port.
Commands and the test's own calls belong to no node, and reach all that is not blocked.
"""

import ctypes
import os
import re
import subprocess
from contextlib import contextmanager
from pathlib import Path

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)

# A closed socket has no owner, and still sends what it holds. So rules go by a mark that each
# connection gets as it is made.
MARKS = """table inet marks {{ chain out {{
type filter hook output priority -10
ct state new meta skgid {port} ct mark set {port}
}}
}}"""
CUTS = """add table inet cuts
delete table inet cuts
table inet cuts { chain out {
type filter hook output priority 0
%s
}
}"""


def call(function, *arguments):
    if getattr(LIBC, function)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function}: {os.strerror(ctypes.get_errno())}")


def run(*words, text=None):
    subprocess.run(list(map(str, words)), input=text, text=True, check=True)


class Network:
    """Its methods take ports, as `Service.ports` gives them."""

    def __init__(self):
        self.rules, self.mounts = [], []

    def group_of(self, port):
        """The group under which the node with this port must run."""
        run("nft", "-f", "-", text=MARKS.format(port=port))
        return port

    def cut(self, side, other):
        """Neither side reaches the other."""
        self.block(other, callers=side)
        self.block(side, callers=other)

    def block(self, ports, callers=None):
        """Silences the connections to these ports: those of `callers`, or else everybody's."""
        origins = [""] if callers is None else [f"ct mark {caller} " for caller in callers]
        self.rules += [f"{origin}tcp dport {port} drop" for origin in origins for port in ports]
        run("nft", "-f", "-", text=CUTS % "\n".join(self.rules))

    def drop_large_packets(self, ports):
        """Between these nodes and all others, as a wrong MTU does."""
        for port in ports:
            for link in (f"ct mark {port}", f"tcp dport {port}", f"tcp sport {port}"):
                self.rules.append(f"ct mark != 0 {link} meta length > 1450 drop")
        self.block([])

    def drop_large_calls(self, caller, ports):
        """The same, from one node to these alone."""
        self.rules += [f"ct mark {caller} tcp dport {it} meta length > 1450 drop" for it in ports]
        self.block([])

    def unreached(self):
        """The ports that the test's own calls do not reach."""
        rules = (re.fullmatch(r"(?:ct mark 0 )?tcp dport (\d+) drop", it) for it in self.rules)
        return {int(rule[1]) for rule in rules if rule}

    @contextmanager
    def out_of_clients_reach(self, ports):
        before = list(self.rules)
        self.block(ports, callers=[0])
        yield
        self.rules = before
        self.block([])

    def heal(self):
        self.rules = []
        self.block([])

    def limit(self, megabits):
        """All traffic shares this rate."""
        shape = ["tbf", "rate", f"{megabits}mbit", "burst", "256kb", "latency", "200ms"]
        run("tc", "qdisc", "replace", "dev", "lo", "root", *shape)

    def mount(self, folder, *words):
        """Only the test and what it starts see this."""
        run("mount", *words, folder)
        self.mounts.append(folder)

    def unmount(self, folder):
        run("umount", "--lazy", folder)
        self.mounts.remove(folder)


@contextmanager
def private_network():
    """This thread, and the threads and processes that it starts meanwhile, are inside."""
    with Path("/proc/thread-self/ns/net").open() as outer:
        call("unshare", CLONE_NEWNET | CLONE_NEWNS)
        network = Network()
        try:
            run("mount", "--make-rslave", "/")
            run("ip", "link", "set", "lo", "up")
            yield network
        finally:
            for folder in network.mounts[::-1]:
                network.unmount(folder)
            call("setns", outer.fileno(), CLONE_NEWNET)
