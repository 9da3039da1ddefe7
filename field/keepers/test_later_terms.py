"""Most replicas go back to images of a quiet ledger, and a sound one remembers a later term."""

from rigs.disasters import kept_service, machine_images
from rigs.operators import FIVE, await_signed, settle
from rigs.service import LONG, expect, require, within

IMAGED, SOUND = FIVE[:4], FIVE[4]


def images_that_have_paid(site):
    """The sound replica is down. Equal logs rank by id, so its last leader usually leads again."""
    service = kept_service(site, FIVE)
    service.pay(5)
    await_signed(service, *FIVE)
    service.kill(SOUND)
    put_back = machine_images(service, *IMAGED)
    for _ in range(3):
        settle(service, *IMAGED)
        service.kill(*IMAGED)
        service.start(*IMAGED)
    settle(service, *IMAGED)
    service.start(SOUND)
    settle(service, SOUND)
    service.kill(SOUND)
    put_back()
    service.start(*IMAGED)
    service.pay(5)
    service.pay(1)  # Its block signs that the others are committed.
    settle(service, *IMAGED)
    return service


def test_payments_go_on_when_a_replica_returns_with_a_later_vote_for_the_leader(site):
    service = images_that_have_paid(site)
    service.start(SOUND)
    expect(service.opens(), "every node to be open", service.status(SOUND))
    service.pay(1)


def test_no_loss_is_announced_when_that_replica_wins_a_roll_call(site):
    service = images_that_have_paid(site)
    service.kill(*IMAGED)
    service.start(SOUND, *IMAGED[1:])

    def alarms():
        return [it for it in service.alarms() if "rolled back" in it]

    # On a busy machine, elections may have taken the images past its term.
    require(within(LONG, lambda: alarms() or service.is_current(SOUND)), "no roll call")
    expect(all("all that the keepers hold" in it for it in alarms()), "no word of a loss", alarms())
    require((recovery := service.recover()).ok, recovery)
    assert service.balance() == service.paid
