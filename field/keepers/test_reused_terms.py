"""Images of the replicas use a term again, while other nodes hold unreleased entries of it."""

from functools import partial

import pytest

from rigs.disasters import expect_nothing_lost, kept_service, machine_images
from rigs.keepers import holders, payment
from rigs.operators import FIVE, await_signed
from rigs.service import KEEPERS, LONG, THREE, expect, require, within
from rigs.unattended import SPARES


def term_of(service, name):
    return within(LONG, lambda: service.status(name).get("term"))


def restart(service, names):
    service.kill(*names)
    service.start(*names)
    require(within(LONG, lambda: all(map(service.is_current, names))), "they did not reopen")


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
        restart(service, imaged)
        require(service.opens(), "some node is behind after a restart")

    before = term_of(service, sound[0]), service.leader()
    service.kill(*KEEPERS)
    within(5, has_ghost)
    site.network.cut(service.ports_of(*sound), service.ports_of(*imaged, *KEEPERS))
    put_back()
    service.start(*imaged, *KEEPERS)
    # An election on a busy machine has the effect of a restart, so the images make up for those.
    while not restarts:
        leader, sound_term = service.leader(), term_of(service, sound[0])
        term = term_of(service, leader)
        if term > sound_term or (term, leader) == before == (sound_term, leader):
            break
        restart(service, imaged)
    for id in ["real", *(f"later{n}" for n in range(more))]:
        status, reply = service.ask("/v1/payments", payment(id))
        require(status == 200, reply)
        service.paid, service.seqno = service.paid + 1, reply["results"][0]["seqno"]
    site.network.heal()
    return service


def shown(service, id):
    status, _ = service.call(FIVE[4], f"/v1/payments/{id}")
    return status in (200, 404) and status


def expect_only_the_real_payment(service):
    answers = [within(LONG, partial(shown, service, id)) for id in ("ghost", "real")]
    expect(answers == [404, 200], "the second payment alone", answers)


@pytest.mark.parametrize("more", [0, 5])
def test_a_replica_shows_only_the_payment_that_was_released(isolated_site, more):
    service = pay_in_place_of_a_ghost(isolated_site, FIVE[:4], FIVE[4:], more=more)
    expect_only_the_real_payment(service)
    service.pay(1)
    expect(service.opens(), "five current replicas", service.status(FIVE[4]))


def test_a_ghost_of_a_later_term_may_stop_payments_but_is_never_shown(isolated_site):
    """Its replica's log outranks the images', so it can win an election. The others stop it."""
    service = pay_in_place_of_a_ghost(isolated_site, FIVE[:4], FIVE[4:], restarts=1)

    def is_stopped():
        return any("all that the keepers hold" in alarm for alarm in service.alarms())

    seen = within(LONG, lambda: shown(service, "ghost") or is_stopped())
    expect(seen in (404, True), "no such payment, or an alarm", seen)
    expect_nothing_lost(service, service.recover())
    expect_only_the_real_payment(service)


@pytest.mark.parametrize("restarts", [0, 1])
def test_spares_can_take_over_afterwards(isolated_site, restarts):
    service = pay_in_place_of_a_ghost(isolated_site, THREE, SPARES, restarts=restarts)
    service.pay(1)
    expect(service.opens(), "current spares", service.status(SPARES[0]))
    service.kill(*THREE)
    expect_nothing_lost(service, service.recover())
