import os
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def program():
    """The `kedge` program: the one that $KEDGE names, or else the release build."""
    path = Path(os.environ.get("KEDGE", ROOT / "target/release/kedge")).resolve()
    assert path.exists(), f"{path} is missing; run `cargo build --release` or set KEDGE"
    return path
