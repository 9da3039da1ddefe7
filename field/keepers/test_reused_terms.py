"""Images of the replicas use a term again, while other nodes hold unreleased entries of it."""

import pytest

from rigs.disasters import expect_nothing_lost, kept_service, machine_images
from rigs.keepers import holders, payment
from rigs.operators import FIVE, await_signed
from rigs.service import KEEPERS, LONG, THREE, expect, require, within
from rigs.unattended import SPARES


def pay_in_place_of_a_ghost(site, imaged, sound, *, restarts=0, more=0):
    """The `sound` nodes hold a payment that no keeper got. The images acknowledge another.

    Each of `restarts` has the sound nodes apply empty entries, which the images lack.
    With `more` payments, the images' log ends beyond theirs.
    """

    def has_ghost():
        service.ask("/v1/payments", payment("ghost"), seconds=0)
        return holders(service, "ghost", sound) == set(sound)

    service = kept_service(site, (*imaged, *sound))
    service.pay(5)
    await_signed(service, *imaged)
    service.kill(*sound)
    put_back = machine_images(service, *imaged)
    require(within(LONG, lambda: all(map(service.is_current, imaged))), "they did not reopen")
    service.start(*sound)
    require(service.opens(), "some node is behind")
    for _ in range(restarts):
        service.kill(*imaged)
        service.start(*imaged)
        require(service.opens(), "some node is behind after a restart")

    service.kill(*KEEPERS)
    within(5, has_ghost)
    site.network.cut(service.ports_of(*sound), service.ports_of(*imaged))
    put_back()
    service.start(*imaged, *KEEPERS)
    for id in ["real", *(f"later{n}" for n in range(more))]:
        status, reply = service.ask("/v1/payments", payment(id))
        require(status == 200, reply)
        service.paid, service.seqno = service.paid + 1, reply["results"][0]["seqno"]
    site.network.heal()
    return service


@pytest.mark.parametrize("more", [0, 5])
def test_a_replica_shows_only_the_payment_that_was_released(isolated_site, more):
    def shown(id):
        def answer():
            status, _ = service.call(FIVE[4], f"/v1/payments/{id}")
            return status in (200, 404) and status

        return within(LONG, answer)

    service = pay_in_place_of_a_ghost(isolated_site, FIVE[:4], FIVE[4:], more=more)
    answers = shown("ghost"), shown("real")
    expect(answers == (404, 200), "the second payment alone", answers)
    service.pay(1)
    expect(service.opens(), "five current replicas", service.status(FIVE[4]))


@pytest.mark.parametrize("restarts", [0, 1])
def test_spares_can_take_over_afterwards(isolated_site, restarts):
    service = pay_in_place_of_a_ghost(isolated_site, THREE, SPARES, restarts=restarts)
    service.pay(1)
    expect(service.opens(), "current spares", service.status(SPARES[0]))
    service.kill(*THREE)
    expect_nothing_lost(service, service.recover())
