"""Operators' mishaps, each played on a small real service.

A test asks for an outcome, not a design. Where it accepts a warning or a refusal, the words may be
on standard output or standard error.
"""

import pytest
from rig import Site, program


@pytest.fixture
def site(tmp_path):
    assert program().exists(), f"{program()} is missing; run `cargo build --release` or set KEDGE"
    with Site(tmp_path) as site:
        yield site
