"""Two desks pay files and single payments through a seeded mix of mishaps, and take all advice.

Set KEDGE_SEEDS to a list such as 7,8,9 for other seeds.
"""

import os

import pytest

from rigs.desk import REQUEST
from rigs.service import LONG, require
from rigs.storm import Storm

SEEDS = os.environ.get("KEDGE_SEEDS", "1,2,3").split(",")
FAULTS = ("none", "held", "unanswered", "killed", "outage", "loss")


@pytest.mark.parametrize("seed", SEEDS)
def test_every_payment_is_made_once(site, seed):
    storm = Storm(site, int(seed))
    choices, mild = storm.random.choices, FAULTS[:4]
    for day, fault in enumerate(storm.random.sample(FAULTS, len(FAULTS))):
        size = REQUEST + 40 if day % 3 == 0 else storm.random.randint(3, 40)
        storm.files_round(f"day {day}", [*choices(mild), fault, *choices(mild)], size)
    require(storm.service.opens(LONG), "the service did not open again")


@pytest.mark.parametrize("seed", SEEDS)
def test_every_equal_payment_that_is_due_is_made(site, seed):
    storm = Storm(site, int(seed))
    mixed, mild = storm.random.sample, FAULTS[:4]
    for day, fault in enumerate(mixed(FAULTS, len(FAULTS))):
        storm.again_round(f"standing {day}", fault, REQUEST + 40 if day % 3 == 0 else 5)
    storm.singles_round(mixed([*mild, *mild, "outage"], 9))
    storm.singles_round(mixed([*mild, "outage"], 5))
    storm.singles_round(mixed([*mild, "loss"], 5))
    storm.singles_round(mixed([*mild, "loss"], 5))
    require(storm.service.opens(LONG), "the service did not open again")
