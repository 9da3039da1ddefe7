"""Images of the replicas use a term again, while other nodes hold unreleased entries of it."""

from rigs.disasters import kept_service, machine_images
from rigs.keepers import holders, payment
from rigs.operators import FIVE, await_signed
from rigs.outages import WATCH
from rigs.service import KEEPERS, LONG, expect, known_issue, require, within


def pay_in_place_of_a_ghost(site, imaged, sound):
    """The `sound` nodes hold a payment that no keeper got. The images acknowledge another."""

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

    service.kill(*KEEPERS)
    within(5, has_ghost)
    site.network.cut(service.ports_of(*sound), service.ports_of(*imaged))
    put_back()
    service.start(*imaged, *KEEPERS)
    status, reply = service.ask("/v1/payments", payment("real"))
    require(status == 200, reply)
    site.network.heal()
    return service


@known_issue("a replica takes its own entry for that of a leader with the same term", always=False)
def test_a_replica_shows_only_the_payment_that_was_released(isolated_site):
    def shown(id):
        def answer():
            status, _ = service.call(FIVE[4], f"/v1/payments/{id}")
            return status in (200, 404) and status

        return within(WATCH, answer)

    service = pay_in_place_of_a_ghost(isolated_site, FIVE[:4], FIVE[4:])
    answers = shown("ghost"), shown("real")
    expect(answers == (404, 200), "the second payment alone", answers)
