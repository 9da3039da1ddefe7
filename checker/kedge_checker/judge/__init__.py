"""Compares a record with the promises. It passes only if every check ran and held."""

import statistics
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass

from kedge_checker.judge import alarms, deals, ids, reads, restores, writes
from kedge_checker.judge.history import History
from kedge_checker.judge.verdict import Check
from kedge_checker.record import Fault, PowerLoss, Record, Restore

CHECKS: dict[str, Callable[[History], Check]] = {
    "survival": writes.acknowledged_survive,
    "accounts": writes.accounts_survive,
    "order": writes.order_is_real_time,
    "once": writes.applied_once_and_whole,
    "resends": writes.resends_agree,
    "ids": ids.used_once,
    "id-answers": ids.answers_agree,
    "holds": deals.holds_end_once,
    "groups": deals.groups_are_whole,
    "returns": deals.returned_once,
    "refusals": writes.refused_never_applied,
    "conflicts": writes.answers_are_allowed,
    "rules": writes.outcomes_follow_the_rules,
    "times": writes.times_never_decrease,
    "agreement": writes.nodes_agree,
    "replica-reads": reads.on_replicas,
    "mirror-reads": reads.on_mirrors,
    "cut-off-reads": reads.when_cut_off,
    "recoveries": restores.recoveries_are_complete,
    "safeguards": restores.unsafe_recoveries_refuse,
    "chains": restores.bad_chains_are_never_used,
    "tampering": restores.tampering_changes_no_state,
    "receipts": restores.receipts_verify,
    "history": restores.history_stays_readable,
    "outcasts": restores.outcasts_stay_out,
    "following": restores.banks_follow,
    "archive": restores.archive_is_enough,
    "alarms": alarms.alarms_are_true,
    "progress": restores.service_returns,
    "faults": alarms.faults_were_caused,
}
NEED_NO_LEDGER = {"history", "outcasts", "following", "alarms", "progress", "faults"}


@dataclass
class Judgement:
    checks: dict[str, Check]
    excused: Collection[str]
    """Checks that the caller knows could not run. They are reported as such, never as held."""
    faults: Counter[str]
    skipped: dict[str, str]
    power_losses: int
    recoveries: list[Restore]
    rates: list[int]
    """The payments acknowledged in each second from the first to the last."""

    @property
    def passed(self) -> bool:
        return all(
            check.verdict == "held" or (check.verdict == "not run" and name in self.excused)
            for name, check in self.checks.items()
        )

    def __str__(self) -> str:
        lines = []
        for name, check in self.checks.items():
            lines.append(f"{check.verdict:9}{name:14}{check.examined:>10,}  {check.promise}")
            lines += [f"    {example}" for example in check.examples]
        survival = self.checks["survival"]
        interrupted = sum(recovery.interruptions > 0 for recovery in self.recoveries)
        kinds = ", ".join(f"{name} {count}" for name, count in sorted(self.faults.items()))
        lines += [
            f"faults: {self.faults.total()} ({kinds})",
            *(f"skipped: {name}, because {why}" for name, why in self.skipped.items()),
            *[f"crashes that were power losses: {self.power_losses}"] * bool(self.power_losses),
            f"recoveries: {len(self.recoveries)}, of which {interrupted} were killed and repeated",
        ]
        if survival.examined:
            lines.append(
                f"payments acknowledged: {survival.examined:,}; lost: {survival.violations:,}"
            )
            mean, quartile = (
                statistics.mean(self.rates),
                sorted(self.rates)[len(self.rates) * 3 // 4],
            )
            lines.append(
                f"a second, outages included: mean {mean:,.0f}, upper quartile {quartile:,}"
            )
        return "\n".join([*lines, self._conclusion()])

    def _conclusion(self) -> str:
        if not self.passed:
            return "FAILED"
        missing = [name for name, check in self.checks.items() if check.verdict == "not run"]
        return f"PASSED IN PART, without {', '.join(missing)}" if missing else "PASSED"


def judge(record: Record, excused: Collection[str] = ()) -> Judgement:
    history = History(record)
    faults = record.all(Fault)
    checks = {name: check(history) for name, check in CHECKS.items()}
    if not record.ledger:  # Then all would seem lost, though nothing is known.
        checks |= {name: Check(checks[name].promise) for name in CHECKS.keys() - NEED_NO_LEDGER}
    return Judgement(
        checks=checks,
        excused=excused,
        faults=Counter(fault.name for fault in faults if not fault.skipped),
        skipped={fault.name: fault.skipped for fault in faults if fault.skipped},
        power_losses=len(record.all(PowerLoss)),
        recoveries=[restore for restore in record.all(Restore) if restore.kind == "recovery"],
        rates=_rates(history),
    )


def _rates(history: History) -> list[int]:
    rates: Counter[int] = Counter()
    for request, attempt in history.acknowledged.items():
        rates[int(attempt.end)] += history.requests[request].size
    return [rates[second] for second in range(min(rates), max(rates) + 1)] if rates else []
