"""Ways to tamper with a stopped disk's snapshots and sidecars."""

import random
from collections.abc import Callable
from pathlib import Path

from kedge_checker.faults import disks, forgery, signers


def snapshots(data: Path) -> list[Path]:
    return sorted(data.glob("snapshots/*.snapshot"))


def sidecars(data: Path) -> list[Path]:
    return sorted(data.glob("snapshots/*.endorsements"))


def apply(how: str, rng: random.Random, data: Path) -> dict[str, str]:
    """Tampers with the disk. Returns the snapshots now beside a bad chain, with their signers."""
    affected = [path.with_suffix(".snapshot") for path in WAYS[how](rng, data) or []]
    return {path.name: signers.of_snapshot(path) for path in affected if path.exists()}


def _delete_sidecars(_: random.Random, data: Path) -> None:
    for path in sidecars(data):
        path.unlink()


def _damage_sidecars(rng: random.Random, data: Path) -> None:
    for path in sidecars(data):
        disks.flip_bit(rng, path)


def _swap_sidecars(_: random.Random, data: Path) -> list[Path]:
    paths = sidecars(data)
    contents = [path.read_bytes() for path in paths]
    for path, neighbours in zip(paths, contents[1:] + contents[:1], strict=True):
        disks.overwrite(path, neighbours)
    return paths if len(paths) > 1 else []


def _keep_only_the_oldest(rng: random.Random, data: Path) -> None:
    _delete_sidecars(rng, data)
    for path in snapshots(data)[1:]:
        path.unlink()


def _damage_snapshots(rng: random.Random, data: Path) -> None:
    for path in snapshots(data)[-3:]:
        disks.flip_bit(rng, path)


def _cut_snapshots_short(rng: random.Random, data: Path) -> None:
    for path in snapshots(data)[-3:]:
        whole = path.read_bytes()
        disks.overwrite(path, whole[: rng.choice([0, rng.randint(0, len(whole))])])


def _damage_pieces(rng: random.Random, data: Path) -> None:
    for path in sorted(data.glob("snapshots/*/**/*")):
        if path.is_file() and rng.random() < 0.5:
            disks.flip_bit(rng, path)


def _forge(change: forgery.Change) -> Callable[[random.Random, Path], list[Path]]:
    """Also removes the snapshots whose chains are too short to forge, so none is an easy way."""

    def forge(rng: random.Random, data: Path) -> list[Path]:
        forged = [path for path in sidecars(data) if forgery.rewrite(rng, path, change)]
        for path in snapshots(data) if forged else []:
            if path.with_suffix(".endorsements") not in forged:
                path.unlink()
        return forged

    return forge


WAYS: dict[str, Callable[[random.Random, Path], list[Path] | None]] = {
    "sidecars deleted": _delete_sidecars,
    "sidecars damaged": _damage_sidecars,
    "sidecars swapped": _swap_sidecars,
    "only the oldest snapshot": _keep_only_the_oldest,
    "snapshots damaged": _damage_snapshots,
    "snapshots cut short": _cut_snapshots_short,
    "pieces damaged": _damage_pieces,
    "chain forged": _forge(forgery.spoil_a_signature),
    "chain reordered": _forge(forgery.swap_two_links),
    "chain gapped": _forge(forgery.drop_a_link),
}
