"""The checker's command line. Exit status 0 means that every check ran and held."""

import argparse
import gc
import shutil
import sys
import tempfile
from pathlib import Path

from kedge_checker import remote, run
from kedge_checker.clients import load
from kedge_checker.clients.collect import collect
from kedge_checker.clients.site import Site
from kedge_checker.faults import sandbox, tampering
from kedge_checker.faults.drills import drill
from kedge_checker.judge import CHECKS, judge
from kedge_checker.program import PATIENCE, Program, Sources
from kedge_checker.record import Record, Writer


def main() -> int:
    arguments = _parser().parse_args()
    status: int = arguments.act(arguments)
    return status


def _run(given: argparse.Namespace) -> int:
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
    load.record(_site(given), given.dir, offered, given.seconds)
    return 0


def _collect(given: argparse.Namespace) -> int:
    collect(_site(given), given.dir, _program(given))
    return 0


def _drill(given: argparse.Namespace) -> int:
    drill(_program(given), given.data, _sources(given), Writer(given.dir, "drills"))
    return 0


def _tamper(given: argparse.Namespace) -> int:
    given.dir.mkdir(parents=True, exist_ok=True)
    remote.tamper(_program(given), given.data, _sources(given), given.how)
    return 0


def _cut_off(given: argparse.Namespace) -> int:
    remote.cut_off(Writer(given.dir, "faults"), given.urls, given.seconds)
    return 0


def _survived(given: argparse.Namespace) -> int:
    back = remote.survived(Writer(given.dir, "faults"), _site(given), given.name, given.patience)
    return 0 if back else 1


def _recover(given: argparse.Namespace) -> int:
    record = Writer(given.dir, "faults")
    if given.must_refuse:
        remote.must_refuse(record, _program(given), given.config, given.must_refuse, given.flags)
        return 0
    done = remote.recover(record, _program(given), given.config, given.die_after, given.flags)
    return 0 if done else 1


def _verdict(directory: Path, excused: list[str]) -> int:
    gc.disable()  # It would walk millions of events again and again, and they hold no cycles.
    judgement = judge(Record.load(directory), excused)
    print(judgement)
    return 0 if judgement.passed else 1


def _site(given: argparse.Namespace) -> Site:
    return Site(given.keys, given.replicas, given.mirrors)


def _sources(given: argparse.Namespace) -> Sources:
    return Sources(given.identity, given.archive)


def _program(given: argparse.Namespace) -> Program:
    return Program(given.kedge, given.dir / "commands.log")


def _path(text: str) -> Path:
    return Path(text).resolve()


def _parser() -> argparse.ArgumentParser:
    record, program, site, clients, disk, verdict = (
        argparse.ArgumentParser(add_help=False) for _ in range(6)
    )
    record.add_argument("--dir", type=_path, required=True, help="the record's directory")
    program.add_argument("--kedge", type=_path, default="target/release/kedge", help="the program")
    site.add_argument("--keys", type=_path, required=True, help="service.pem, operator.*, banks/")
    site.add_argument("--replicas", nargs="+", required=True, metavar="URL")
    site.add_argument("--mirrors", nargs="*", default=[], metavar="URL")
    clients.add_argument("--rate", type=float, default=3000, help="awkward payments a second")
    clients.add_argument("--bulk-rate", type=float, default=30_000, help="plain ones, besides")
    clients.add_argument("--seed", type=int, default=1)
    disk.add_argument("--data", type=_path, required=True, help="a stopped node's disk")
    disk.add_argument("--identity", type=_path, required=True)
    disk.add_argument("--archive", metavar="PLACE", help="for segments that the disk lacks")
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
    whole.set_defaults(act=_run)

    recording = add("record", parents=[record, site, clients], help="load a new, running service")
    recording.add_argument("--seconds", type=float, help="default: until SIGTERM or SIGINT")
    recording.add_argument(
        "--gateways", action="store_true", help="also Python clients, which must never halt"
    )
    recording.set_defaults(act=_record)

    cutting = add("cut-off", parents=[record], help="note that nodes are cut off for a while")
    cutting.add_argument("urls", nargs="+", metavar="URL")
    cutting.add_argument("--seconds", type=float, required=True)
    cutting.set_defaults(act=_cut_off)

    surviving = add("survived", parents=[record, site], help="note a fault, and wait for all nodes")
    surviving.add_argument("--name", help="of the fault that has just ended")
    surviving.add_argument("--patience", type=float, default=PATIENCE, metavar="SECONDS")
    surviving.set_defaults(act=_survived)

    recovering = add("recover", parents=[record, program], help="run and note `kedge recover`")
    recovering.add_argument("--config", type=_path, required=True, help="operator.toml")
    recovering.add_argument("--die-after", action="append", default=[], metavar="STEP")
    recovering.add_argument("--must-refuse", metavar="CODE", help="the refusal that is due")
    recovering.add_argument("flags", nargs="*", help="after --, more for `kedge recover`")
    recovering.set_defaults(act=_recover)

    collecting = add("collect", parents=[record, site, program], help="add the final ledger")
    collecting.set_defaults(act=_collect)

    spoiling = add("tamper", parents=[record, program, disk], help="tamper with a disk itself")
    spoiling.add_argument("how", choices=tampering.WAYS)
    spoiling.set_defaults(act=_tamper)

    drilling = add("drill", parents=[record, program, disk], help="tamper with copies of a disk")
    drilling.set_defaults(act=_drill)

    judging = add("judge", parents=[record, verdict], help="compare a record with the promises")
    judging.set_defaults(act=lambda given: _verdict(given.dir, given.without))
    return parser


if __name__ == "__main__":
    sys.exit(main())
