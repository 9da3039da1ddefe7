"""What `kedge lost` is given, and what it says."""

import shutil

from rigs.service import (
    LONG,
    kedge,
    require,
)


def lost(data, *flags):
    """The outcome, and how many payments it lists."""
    done = kedge("lost", "--data", data, *flags)
    return done, sum(each["kind"] == "payment" for each in done.json.get("transactions", []))


def keep_disk(site, service):
    """Ends the service, and gives a copy of a disk that has all of its payments."""
    require(service.opens(LONG), "a replica lags")
    service.kill()
    return shutil.copytree(service.data("replica2"), site.dir / "returned")


def lost_after(data, seqno, *flags):
    """For a loss that no recovery has noted."""
    return lost(data, "--after", seqno, "--nothing-kept", *flags)


def give_the_certificate(service, name):
    shutil.copy(service.identity, service.node(name) / "service.pem")
    service.start(name)
