"""Operators' mishaps, each played on a small real service.

A test asks for an outcome, not a design. Where it accepts a warning or a refusal, the words may be
on standard output or standard error.
"""

import os

import pytest

from rigs.bucket import bucket as bucket
from rigs.desk import Desk
from rigs.network import private_network
from rigs.service import Site, program, release_ports


@pytest.fixture
def site(tmp_path):
    assert program().exists(), f"{program()} is missing; run `cargo build --release` or set KEDGE"
    with Site(tmp_path) as site:
        yield site
    release_ports()


@pytest.fixture
def service(site):
    return site.service(snapshot_every=200_000)


@pytest.fixture
def desk(site, service):
    return Desk(site, service)


@pytest.fixture
def network():
    if os.geteuid() != 0:
        pytest.skip("a network of the test's own needs root")
    with private_network() as network:
        yield network


@pytest.fixture
def isolated_site(site, network):
    """A site on a network of its own, which is its `network`."""
    with Site(site.dir, network) as isolated:
        yield isolated
