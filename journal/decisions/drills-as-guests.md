# Drills as guests

## The problem

A drill was a real recovery of spare machines. It replaced their certificate and their note of the
operators, and left a later identity on their disks. A real recovery then refused them as stale, and the
leftover note let one operator act alone. With warm spares it would also have fenced the only copies
outside the majority.

## Options

These were weighed and not measured.

- **A flag on each step, and an undo.** Every rule that reads a disk or a note would have to know of it,
  and a crash in the undo leaves the same leftovers.
- **A second process on another port.** It is clean, but needs a second address through every firewall,
  and someone to start it.
- **A second replica in the same process, behind a marked stream** (kept). The recovery's code does not know
  that it is a drill's: the command wraps its network, and so cannot reach a real replica by mistake.

The guest needs a disk that holds still. An overlay on the host's would show it segments that the spare
seals later, and lose those that the spare drops. Hard links cost one call a file and no space; open
segments are copied, since they are appended to.

## What remains

HTTPS has one certificate a port, so while a drill runs, its machines answer banks and `kedge status` as
the drill. They still follow the service as spares. That is why a voter hosts none.
