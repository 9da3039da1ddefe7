"""The outcome of one check. A check that examined nothing has not passed."""

from dataclasses import dataclass, field

SHOWN = 5


@dataclass
class Check:
    promise: str
    examined: int = 0
    violations: int = 0
    examples: list[str] = field(default_factory=list)

    def expect(self, holds: bool, *evidence: object, cases: int = 1) -> bool:
        """Counts cases that stand or fall together. The evidence is shown only if they fall."""
        self.examined += cases
        if not holds:
            self.violations += cases
            if len(self.examples) < SHOWN:
                self.examples.append(" ".join(str(part)[:1500] for part in evidence))
        return holds

    @property
    def verdict(self) -> str:
        if self.violations:
            return "violated"
        return "held" if self.examined else "not run"
