"""The checker's command line. Exit status 0 means that every check ran and held."""

import argparse
import gc
import shutil
import sys
import tempfile
from pathlib import Path

from kedge.identity import CANNOT_FOLLOW
from kedge_checker import run
from kedge_checker.clients import load
from kedge_checker.clients.site import Site
from kedge_checker.faults import sandbox
from kedge_checker.judge import CHECKS, judge
from kedge_checker.record import Record


def main() -> int:
    arguments = _parser().parse_args()
    status: int = arguments.act(arguments)
    return status


def _run(given: argparse.Namespace) -> int:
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
    record, program, site, clients, verdict = (
        argparse.ArgumentParser(add_help=False) for _ in range(5)
    )
    record.add_argument("--dir", type=_path, required=True, help="the record's directory")
    program.add_argument("--kedge", type=_path, default="target/release/kedge", help="the program")
    site.add_argument("--keys", type=_path, required=True, help="service.pem, operator.*, banks/")
    site.add_argument("--replicas", nargs="+", required=True, metavar="URL")
    site.add_argument("--mirrors", nargs="*", default=[], metavar="URL")
    clients.add_argument("--rate", type=float, default=3000, help="awkward payments a second")
    clients.add_argument("--bulk-rate", type=float, default=30_000, help="plain ones, besides")
    clients.add_argument("--seed", type=int, default=1)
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
    deck = whole.add_mutually_exclusive_group()
    deck.add_argument(
        "--sites",
        action="store_true",
        help="four sites, warm spares and approvals; disasters take whole sites, or the keepers",
    )
    deck.add_argument(
        "--keepers", action="store_true", help="aim at the keepers, and take every replica's disk"
    )
    whole.set_defaults(act=_run)

    recording = add("record", parents=[record, site, clients], help="load a new, running service")
    recording.add_argument("--seconds", type=float, help="default: until SIGTERM or SIGINT")
    recording.add_argument(
        "--gateways", action="store_true", help="also Python clients, which must never halt"
    )
    recording.set_defaults(act=_record)

    judging = add("judge", parents=[record, verdict], help="compare a record with the promises")
    judging.set_defaults(act=lambda given: _verdict(given.dir, given.without))
    return parser


if __name__ == "__main__":
    sys.exit(main())
