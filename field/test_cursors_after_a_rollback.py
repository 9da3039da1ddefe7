"""A cursor shows a rollback of every disk, which no recovery records."""

import shutil

from bank_programs import roll_back
from rig import LONG, require


def page(service, cursor=None):
    query = f"cursor={cursor}" if cursor else "limit=10000"
    return service.ask(f"/v1/transactions?{query}", seconds=LONG)


def test_a_cursor_of_a_history_that_was_rolled_back_is_refused(site):
    service = site.service()
    service.pay(10)
    shared = page(service)[1]["cursor"]
    require(service.opens(LONG), "the replicas are not level")
    service.stop()
    for name in service.names:
        shutil.copytree(service.data(name), site.dir / "images" / name)
    service.start()
    service.pay(100, "lost")
    lost = page(service)[1]["cursor"]
    roll_back(service, site.dir / "images")

    for count in 50, 100:
        service.pay(count, "new")
        status, reply = page(service, lost)
        assert (status, reply.get("error", {}).get("code")) == (409, "history_diverged")
    assert len(page(service, shared)[1]["transactions"]) == 150
