import pytest

from rigs.desk import payment_file


@pytest.fixture
def file(site):
    """Writes rows, and gives the flag that pays them."""
    return lambda rows, name="day.csv", **how: (
        "--file",
        payment_file(site.dir / name, rows, **how),
    )
