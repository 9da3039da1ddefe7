"""A command that is killed at any request or write, and repeated, ends as an unbroken one does."""

import shutil
import signal
import subprocess
import tomllib
from itertools import count

import pytest

from rigs.descriptions import description, edit, listed
from rigs.service import LONG, THREE, expect, kedge, program, require

CALLS = ("writev,sendto,sendmsg", "fsync,fdatasync")
OPPOSITES = {
    "spare": ("spare remove spare1", "spare add spare1"),
    "mirror": ("mirror revoke mirror1", "mirror admit mirror1"),
    "site": ("policy --site spare1=south", "policy --site spare1=north"),
    "key": ("key add --auditor KEY", "key revoke KEY"),
    "operator": ("key revoke SECOND", "key add --operator SECOND"),
    "file": ("apply north south", "apply south north"),
}


def is_killed(words, calls, number):
    """Whether the command came to make that many of these system calls."""
    inject = "-e", f"trace={calls}", "-e", f"inject={calls}:signal=KILL:when={number}"
    command = "strace", "-f", "-o", "/dev/null", *inject, program(), *map(str, words)
    run = subprocess.run(command, capture_output=True, check=False)
    require(run.returncode in (0, -signal.SIGKILL), run.stderr)
    return run.returncode != 0


def state(service):
    """Who is listed, by the ledger and by each of the operator's files."""
    now = service.ask("/v1/directory", caller="operator", seconds=LONG)[1]
    files = service.office / "operator.toml", description(service)
    return (now["auditors"], now["operator"]), [
        (
            source.get("sites"),
            source.get("revoked_operators"),
            [
                (role, node["name"], node.get("site"))
                for role in ("replicas", "spares", "mirrors", "removed")
                for node in source.get(role, [])
            ],
        )
        for source in (now, *(tomllib.loads(file.read_text()) for file in files))
    ]


@pytest.mark.parametrize("then", ["nothing", "a restart", "a recovery", "an older folder"])
@pytest.mark.parametrize("subject", OPPOSITES)
def test_a_repeat_finishes_the_job(site, subject, then):
    names = {"replica1": None, "spare1": "north", "mirror1": None}
    service = site.service(names=names, operators=2, operators_needed=1)
    service.kill("spare1", "mirror1")
    keys = {"KEY": service.new_key("auditor"), "SECOND": service.office / "operators/operator2.pem"}
    commands = [
        [keys.get(word, word) for word in command.split()]
        + ["--dir", service.office, "--timeout", LONG]
        for command in OPPOSITES[subject]
    ]

    def edited(words):
        """`apply A B` stands for `apply`, once site A is changed to B in the file."""
        if words[0] != "apply":
            return words
        edit(service, *words[1:3])
        return [words[0], *words[3:]]

    def unbroken(words):
        require((done := kedge(*edited(words))).ok, done)
        return state(service)

    def is_broken(words, calls, number, wanted):
        words = edited(words)
        files = service.office / "operator.toml", description(service)
        older = {file: shutil.copy(file, site.dir / f"older-{file.name}") for file in files}
        if was_killed := is_killed(words, calls, number):
            if then == "a restart":
                service.kill("replica1")
                service.start("replica1")
            elif then == "a recovery":
                require((recovery := service.recover()).ok, recovery)
            elif then == "an older folder":
                for file, copy in older.items():
                    shutil.copy(copy, file)
            repeat = kedge(*words)
            # A key that nobody holds may be mistyped, so its revocation is never called a success.
            is_gone = words[:2] == ["key", "revoke"] and repeat.names("not_found")
            expect(repeat.ok or is_gone, "the repeat to succeed", repeat)
        expect(state(service) == wanted, wanted, (words, calls, number, state(service)))
        return was_killed

    ends = [(words, unbroken(words)) for words in commands]
    kills = 0
    for calls in CALLS:
        for number in count(1):
            if not (broken := sum(is_broken(words, calls, number, end) for words, end in ends)):
                break
            kills += broken
    require(kills >= 4, f"only {kills} kills")


@pytest.mark.parametrize("then", ["nothing", "a recovery"])
def test_a_repeat_finishes_a_replacement_with_all_history(site, then):
    service = site.service(names=THREE[:2], snapshot_every=200, operators=2, operators_needed=1)
    service.pay(500)
    # Most of its requests only watch the leader, so ever fewer of those are tried.
    kills = [(CALLS[0], 2**power) for power in range(1, 7)] + [
        (CALLS[1], it) for it in (1, 2, 3, 4)
    ]
    for turn, (calls, number) in enumerate(kills):
        old, new = f"replica{turn + 1}", f"replica{turn + 3}"
        service.prepare(new)
        service.start(new)
        words = "replica", "replace", old, new, "--dir", service.office, "--timeout", LONG
        if is_killed(words, calls, number) and then == "a recovery":
            require((recovery := service.recover()).ok, recovery)
        expect((repeat := kedge(*words)).ok, "the repeat to succeed", (calls, number, repeat))
        service.kill(old)
        service.names.remove(old)
        del service.ports[old]
        expect(listed(service, "replica") == set(service.replicas), service.replicas, "others")
        expect(service.payments_from(1) == (service.paid, 200), "all history", "less")
