"""Runs the `kedge` program as an operator's script would, under `--json`."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from kedge.model import Json

PATIENCE = 120.0
"""Seconds after which a command or the service counts as hung."""


class Stalled(Exception):
    """The run cannot go on, because the service did not do what it promises."""


@dataclass(frozen=True)
class Result:
    status: int
    output: Json

    @property
    def code(self) -> str | None:
        code: str | None = self.output.get("error", {}).get("code")
        return code


@dataclass(frozen=True)
class Sources:
    """What an offline command needs besides a disk."""

    identity: Path
    archive: Path | str | None

    @property
    def flags(self) -> list[object]:
        return ["--identity", self.identity, *(["--archive", self.archive] if self.archive else [])]


@dataclass(frozen=True)
class Program:
    path: Path
    log: Path

    def start(self, *arguments: object) -> "subprocess.Popen[bytes]":
        command = [str(self.path), "--json", *map(str, arguments)]
        with self.log.open("a") as log:
            print("$", *command[2:], file=log, flush=True)
            return subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log
            )

    def run(self, *arguments: object) -> Result:
        return finish(self.start(*arguments))

    def must(self, *arguments: object) -> Json:
        result = self.run(*arguments)
        if result.status != 0:
            raise Stalled(f"kedge {' '.join(map(str, arguments))}: {result}")
        return result.output


def finish(process: "subprocess.Popen[bytes]") -> Result:
    try:
        output, _ = process.communicate(timeout=PATIENCE)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
        raise Stalled(f"{process.args!r} did not end in {PATIENCE:.0f} s") from None
    return Result(process.returncode, json.loads(output) if output.strip() else {})
