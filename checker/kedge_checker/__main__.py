"""The checker's command line. Exit status 0 means that every check ran and held."""

import argparse
import gc
import shutil
import sys
import tempfile
import time
import traceback
from contextlib import closing
from pathlib import Path

from kedge.identity import CANNOT_FOLLOW
from kedge_checker import run
from kedge_checker.clients import load
from kedge_checker.clients.site import Site
from kedge_checker.faults import sandbox
from kedge_checker.judge import CHECKS, judge
from kedge_checker.machines import one_machine, timetable
from kedge_checker.machines.machine import Machine
from kedge_checker.machines.office import Office, Settings
from kedge_checker.record import Record, Stall, Writer


def main() -> int:
    arguments = _parser().parse_args()
    status: int = arguments.act(arguments)
    return status


def _run(given: argparse.Namespace) -> int:
    if given.sites and given.keepers:
        sys.exit("keepers replace needed sites; give only one of --sites and --keepers")
    if given.sites:
        _require_following()
    no_sandbox = sandbox.enter()
    directory = given.dir or Path(tempfile.mkdtemp(prefix="kedge-check-"))
    if directory.exists() and any(directory.iterdir()):
        sys.exit(f"{directory} is not empty; give a new directory")
    print(f"seed {given.seed}, record in {directory}", flush=True)
    settings = {name: getattr(given, name) for name in run.Plan.__match_args__[2:]}
    run.run(run.Plan(given.kedge, directory, **settings), no_sandbox)
    status = _verdict(directory, given.without)
    if status == 0 and not given.dir:
        shutil.rmtree(directory)
    return status


def _record(given: argparse.Namespace) -> int:
    offered = load.Load(given.rate, given.bulk_rate, given.seed, given.gateways)
    load.record(Site(given.keys, given.replicas, given.mirrors), given.dir, offered, given.seconds)
    return 0


def _timetable(given: argparse.Namespace) -> int:
    for step in timetable.PARTS[given.part]:
        if isinstance(step, timetable.Outside):
            print(step.at, step.fault, ",".join(map(str, step.places)), step.act)
    return 0


def _machine(given: argparse.Namespace) -> int:
    machine = Machine(*(getattr(given, name) for name in Machine.__match_args__))
    since = time.time() if given.on else 0
    if given.on:
        getattr(machine, given.on)()
    for step in timetable.when_due(timetable.PARTS[given.part], given.place, given.begun, since):
        getattr(machine, step.act)(*step.arguments)
    return 0


def _office(given: argparse.Namespace) -> int:
    """An act that fails is on the record. The next is still tried, since the machines go on."""
    _require_following()
    settings = Settings(*(getattr(given, name) for name in Settings.__match_args__))
    with closing(Office(settings, given.part)) as office:
        for step in timetable.when_due(timetable.PARTS[given.part], timetable.OFFICE, given.begun):
            try:
                getattr(office, step.act)(*step.arguments)
            except Exception as stall:
                traceback.print_exc()
                Writer(given.dir, "stalls").add(Stall(f"{step}: {stall!r}"))
    return 0


def _one_machine(given: argparse.Namespace) -> int:
    _require_following()
    if no_sandbox := sandbox.enter():
        sys.exit(no_sandbox)
    given.dir.mkdir(parents=True)
    given.places, given.archive = one_machine.URLS, one_machine.ARCHIVE
    one_machine.play(Settings(*(getattr(given, name) for name in Settings.__match_args__)))
    return _verdict(given.dir, ["chains", "tampering", "alarms"])


def _require_following() -> None:
    """Or the banks' clients would seem to fail, minutes later."""
    if CANNOT_FOLLOW:
        sys.exit(f"{CANNOT_FOLLOW}; run `pip install ./python` first")


def _verdict(directory: Path, excused: list[str]) -> int:
    gc.disable()  # It would walk millions of events again and again, and they hold no cycles.
    judgement = judge(Record.load(directory), excused)
    print(judgement)
    return 0 if judgement.passed else 1


def _path(text: str) -> Path:
    return Path(text).resolve()


def _parser() -> argparse.ArgumentParser:
    record, program, site, clients, released, timed, budget, verdict = (
        argparse.ArgumentParser(add_help=False) for _ in range(8)
    )
    record.add_argument("--dir", type=_path, required=True, help="the record's directory")
    program.add_argument("--kedge", type=_path, default="target/release/kedge", help="the program")
    site.add_argument("--keys", type=_path, required=True, help="service.pem, operator.*, banks/")
    site.add_argument("--replicas", nargs="+", required=True, metavar="URL")
    site.add_argument("--mirrors", nargs="*", default=[], metavar="URL")
    clients.add_argument("--rate", type=float, default=3000, help="awkward payments a second")
    clients.add_argument("--bulk-rate", type=float, default=30_000, help="plain ones, besides")
    clients.add_argument("--seed", type=int, default=1)
    timed.add_argument("--part", type=int, required=True, choices=timetable.PARTS)
    timed.add_argument("--begun", type=float, required=True, help="the part's Unix time")
    released.add_argument("--released", type=_path, required=True, help="the program of 0.1.0")
    budget.add_argument("--disk-budget", default="2GB", metavar="SIZE")
    verdict.add_argument(
        "--without",
        nargs="+",
        default=[],
        choices=CHECKS,
        metavar="CHECK",
        help="checks that cannot run here; the result is then a pass in part",
    )

    parser = argparse.ArgumentParser(prog="check", description="Checks Kedge's promises.")
    add = parser.add_subparsers(required=True).add_parser

    whole = add("run", parents=[program, clients, verdict], help="do it all on a local cluster")
    whole.add_argument("--dir", type=_path, help="keep the record here, even after a pass")
    whole.add_argument("--recoveries", type=int, default=54)
    whole.add_argument("--faults", type=int, default=75, help="faults besides the recoveries")
    whole.add_argument("--only", nargs="+", default=[], metavar="NAME", help="kinds to draw from")
    whole.add_argument("--replicas", type=int, default=7, choices=[5, 7, 9])
    whole.add_argument("--mirrors", type=int, default=2)
    whole.add_argument("--snapshot-every", type=int, default=20_000)
    whole.add_argument("--archive", action=argparse.BooleanOptionalAction, default=True)
    whole.add_argument(
        "--follow",
        action=argparse.BooleanOptionalAction,
        default=True,
        help="whether banks follow recoveries by themselves, or are handed each certificate",
    )
    whole.add_argument("--disk-budget", metavar="SIZE", help="replicas then rely on the archive")
    whole.add_argument(
        "--sites",
        action="store_true",
        help="four sites, warm spares and approvals; disasters leave too few replicas to sign",
    )
    whole.add_argument(
        "--keepers", action="store_true", help="five keepers; disasters take every replica's disk"
    )
    whole.set_defaults(act=_run)

    recording = add("record", parents=[record, site, clients], help="load a new, running service")
    recording.add_argument("--seconds", type=float, help="default: until SIGTERM or SIGINT")
    recording.add_argument(
        "--gateways", action="store_true", help="also Python clients, which must never halt"
    )
    recording.set_defaults(act=_record)

    listing = add("timetable", help="list the faults that separate machines need from outside")
    listing.add_argument("part", type=int, choices=timetable.PARTS)
    listing.set_defaults(act=_timetable)

    machine = add("machine", parents=[program, released, timed], help="be one node's machine")
    machine.add_argument("--place", type=int, required=True)
    machine.add_argument("--home", type=_path, required=True, help="for the node's folder")
    machine.add_argument("--logs", type=_path, required=True)
    machine.add_argument("--office", required=True, metavar="URL", help="serves its handed-out/")
    machine.add_argument("--on", metavar="ACT", help="after a power loss: do this, and go on")
    machine.set_defaults(act=_machine)

    of_an_office = [record, program, released, clients, budget]
    office = add("office", parents=[*of_an_office, timed], help="be operators and banks")
    office.add_argument("--places", nargs=14, required=True, metavar="URL")
    office.add_argument("--archive", required=True, metavar="PLACE")
    office.set_defaults(act=_office)

    alone = add("one-machine", parents=of_an_office, help="play the whole timetable here, as root")
    alone.set_defaults(act=_one_machine)

    judging = add("judge", parents=[record, verdict], help="compare a record with the promises")
    judging.set_defaults(act=lambda given: _verdict(given.dir, given.without))
    return parser


if __name__ == "__main__":
    sys.exit(main())
