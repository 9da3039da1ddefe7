"""A mirror's parent is seconds late, and never silent. The replicas are all within quick reach."""

import re
import time

from rigs.keepers import paying
from rigs.service import LONG, THREE, expect, known_issue, require, within

# The first four follow replicas, and the fifth follows the first.
MIRRORS = [f"mirror{number}" for number in range(1, 6)]
# Longer than a mirror waits for a parent that brings nothing.
PATIENCE = 12


@known_issue("a mirror keeps a parent that is too late for any read", always=False)
def test_the_mirror_turns_to_another_node(site):
    service = site.service(names=[*THREE, *MIRRORS], proxied=["mirror1"], snapshot_every=200_000)

    def follows_its_parent():
        return re.findall(r"following (\w+)", service.log("mirror5"))[-1:] == ["mirror1"]

    def answers():
        return service.call("mirror5", "/v1/accounts/B")[0] == 200

    require(within(LONG, follows_its_parent) and within(LONG, answers), "mirror5 does not serve")
    with paying(service):
        # A sudden rise would be a silence.
        for step in range(1, 7):
            service.links["mirror1"].delay = step / 2
            time.sleep(1)
        has_answered = within(PATIENCE, answers)
    expect(has_answered, "an answer", f"503s, in state {service.status('mirror5').get('state')}")
