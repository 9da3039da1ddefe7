"""What `kedge lost` gave, and whether its exit status says the same as its rows."""

import csv
from dataclasses import dataclass
from pathlib import Path

from kedge_checker.program import Program, Result

SOUND = "exit 0 if every row is lost and all was read, or else exit 1 with the reason"


@dataclass(frozen=True)
class LostList:
    result: Result
    rows: list[dict[str, str]]

    @classmethod
    def of(cls, program: Program, data: Path, file: Path, *flags: str) -> "LostList":
        file.unlink(missing_ok=True)
        result = program.run("lost", "--data", data, "--csv", file, *flags)
        lines = file.read_text("utf-8-sig").splitlines() if file.exists() else []
        return cls(result, list(csv.DictReader(lines)))

    @property
    def payments(self) -> list[tuple[int, str]]:
        """The seqno and reference of each."""
        return [(int(row["seqno"]), row["reference"]) for row in self.rows if row["reference"]]

    @property
    def ending(self) -> str:
        """`SOUND`, or how the command ended."""
        verdicts = {row["verdict"] for row in self.rows}
        message = self.result.output.get("error", {}).get("message", "")
        is_sound = {
            (0, None): verdicts <= {"lost"},
            (1, "not_checked"): "may_be_kept" in verdicts,
            (1, "ledger_damaged"): "this list may not be all: " in message,
        }.get((self.result.status, self.result.code), False)
        return SOUND if is_sound else f"exit {self.result.status}, {sorted(verdicts)}: {message}"
