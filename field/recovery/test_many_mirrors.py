"""Mirrors that do not answer cost a recovery little, however many the ledger lists."""

import resource

from rigs.operators import is_lossless
from rigs.service import (
    KEEPERS,
    LONG,
    THREE,
    expect,
    free_port,
    in_toml,
    kedge,
    one_operator,
    require,
    table,
)


def processor_seconds():
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime


def test_thousands_of_dead_mirrors_do_not_hold_a_recovery_up(site):
    """It is judged by the command's own processor time, so a busy machine does not matter."""
    service = site.machines(site.dir / "office", THREE + KEEPERS[:3])
    described = site.dir / "cluster.toml"
    lines, closed = in_toml({"banks": ["bank"]} | one_operator()), free_port()
    lines += [table(service.role(name), name, port) for name, port in service.ports.items()]
    for n in range(2000):
        lines += ["[[mirrors]]", f'name = "lost{n}"']
        lines += [f'url = "https://127.1.{n // 250}.{n % 250 + 1}:{closed}"']
    described.write_text("\n".join(lines))
    require((made := kedge("init", "--config", described, "--dir", service.office)).ok, made)
    service.start()
    require(service.opens(LONG), "the service did not open")
    before = processor_seconds()
    recovery = service.recover()
    spent = processor_seconds() - before
    expect(is_lossless(recovery), "a recovery without loss", recovery)
    expect(spent < 5, "under 5 s on the processor", f"{spent:.1f} s")
