# What a failed read shows

Each reader decided for itself what an error meant. With an expired token, sound snapshots were "damaged", and a
segment on a silent source was "missing". Both codes lead a recovery to offer a loss.

`Miss` now has three values, ordered absent, damaged, unread. The miss of several copies is the greatest.

- **A snapshot is judged where it lies.** Were it unread whenever any source is, one dead peer would keep a damaged
  snapshot from ever being given up.
- **A full replay is refused only if it is long and remote.** Refusing always would make a replica with its whole ledger
  wait for the archive. Never refusing turns a minute of throttling into hours of replay.
- **`FileSource` still returns `io::Error`.** A source never judges bytes, so it has only two cases, which `Miss::of` names.

The same holds for a status. `unarchived` was 0 on a closed replica, which applies nothing. It is now left out until
it is counted. `null` would be plainer, but the Rust clients of 0.4.0 cannot parse it, and they run during an upgrade.
