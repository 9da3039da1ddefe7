"""What a failed test leaves behind: its folder, and what its fixtures' nodes last said.

A fixture takes part by having a method `describe`.
"""

import re
import shutil
import time

import pytest

HAS_FAILED = pytest.StashKey[bool]()
describers = {}
# Seconds in a day, and those that nearly every test ends within.
DAY, USUAL_TEST = 24 * 3600, 120


@pytest.fixture(autouse=True)
def after_midnight():
    """A closing at midnight takes seqnos, on a ledger that a test may take to be quiet."""
    if (left := DAY - time.time() % DAY) < USUAL_TEST:
        time.sleep(left)


@pytest.fixture
def tmp_path(request, tmp_path_factory):
    """Unlike pytest's own, it is also kept if the test fails while it is set up."""
    folder = tmp_path_factory.mktemp(re.sub(r"\W", "_", request.node.name)[:30])
    yield folder
    if HAS_FAILED not in request.node.stash:
        shutil.rmtree(folder, ignore_errors=True)


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef):
    value = yield
    if hasattr(value, "describe"):
        describers[fixturedef] = value.describe
    return value


def pytest_fixture_post_finalizer(fixturedef):
    describers.pop(fixturedef, None)


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    """Runs before the fixtures end, so the nodes can still be asked."""
    report = yield
    if report.failed:
        item.stash[HAS_FAILED] = True
        for describe in describers.values():
            try:
                text = describe()
            except Exception as error:  # It would end the whole run.
                text = f"they could not be described: {error!r}"
            report.sections.append(("The nodes", text))
    return report
