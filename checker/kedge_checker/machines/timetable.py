"""What happens on which machine, and when. No machine is ever sent a command.

The machines have places 0 to 13. The office, with the operators and the banks, is one more.
Whoever provides them causes the faults that are marked `Outside`.
"""

import time
from collections.abc import Iterable, Iterator, Sequence
from itertools import cycle
from typing import NamedTuple

from kedge_checker.faults.sites import SPARES as SPARES_SITES
from kedge_checker.faults.sites import VOTERS

SITES = VOTERS + SPARES_SITES
A, B, C, D = (tuple(p for p, each in enumerate(SITES) if each == site) for site in "abcd")
REPLICAS, SPARES = A + B + C, D
MIRRORS = HONEST, LIAR = len(SITES), len(SITES) + 1
OFFICE = -1
APPROVED_EVERY = 27


class Step(NamedTuple):
    """`act` is a method of `Machine`, or of `Office`."""

    at: float
    places: Sequence[int]
    act: str
    arguments: tuple[object, ...] = ()


class Outside(NamedTuple):
    """After `power` is lost, the machines are `on` again with an act. A `cut` lasts to `heal`."""

    at: float
    places: Sequence[int]
    fault: str
    act: str = ""


Part = list[Step | Outside]


def name_of(place: int, generation: int) -> str:
    """A machine that is prepared again gets a new name."""
    return f"mirror{place}" if place in MIRRORS else f"{SITES[place]}{place}-{generation}"


def when_due(part: Part, place: int, begun: float, since: float = 0) -> Iterator[Step]:
    """Yields this place's steps from the Unix time `since` on, none before its time."""
    for step in part:
        if isinstance(step, Step) and place in step.places and begun + step.at >= since:
            time.sleep(max(0, begun + step.at - time.time()))
            print(f"{time.time() - begun:6.1f} s, due at {step.at}: {step.act}", flush=True)
            yield step


def _office(at: float, act: str, *arguments: object) -> Step:
    return Step(at, [OFFICE], act, arguments)


def _power(at: float, places: Sequence[int], act: str = "start") -> Part:
    return [Outside(at, places, "power"), Outside(at + 2, places, "on", act)]


def _ride_out(at: float, name: str, places: Sequence[int]) -> Part:
    return [*_power(at, places), _office(at + 4, "ride_out", name, places, True)]


def _cut(at: float, places: Sequence[int]) -> Part:
    noted = _office(at + 2, "note_cut", places, 4)
    return [Outside(at, places, "cut"), noted, Outside(at + 7, places, "heal")]


def _prepare(at: float, places: Sequence[int], generation: int) -> Part:
    prepared = _office(at, "prepare", places, generation)
    return [prepared, Step(at + 1, places, "install", (generation,))]


def _approved(first: float, count: int) -> Iterator[Step | Outside]:
    """All replicas crash, and three to seven disks no longer count. So too few can sign.

    The office looks only after the crash: replicas that still verify their history look closed too.
    """
    spoilt = cycle([A + B, REPLICAS, A + C, B + C, A])
    for number in range(count):
        at, power = first + number * APPROVED_EVERY, number % 3 == 1
        if power:
            yield from _power(at, REPLICAS, "lose_standing")
        else:
            places = next(spoilt)
            yield Step(at, places, "lose_standing")
            yield Step(at, [p for p in REPLICAS if p not in places], "restart")
        yield _office(at + (3 if power else 0.5), "recover_approved", power)


def _in_order(*steps: Iterable[Step | Outside]) -> Part:
    return sorted((step for some in steps for step in some), key=lambda step: step.at)


FIRST = _in_order(
    [_office(0, "set_up"), Step(1, REPLICAS + MIRRORS, "install", (1, True))],
    _ride_out(30, "power loss in a site, under 0.1.0", A),
    [_office(45, "recover_by_hand"), Step(52, MIRRORS, "take_certificate")],
    _ride_out(65, "power loss of all replicas, under 0.1.0", REPLICAS),
    [Step(90, REPLICAS + MIRRORS, "stop"), Step(93, REPLICAS + MIRRORS, "upgrade")],
    [_office(94, "upgrade"), _office(104, "recover_by_hand")],
    [Step(110, MIRRORS, "take_certificate")],
    _prepare(113, SPARES, 1),
    [_office(116, "adopt_sites")],
    *(
        [Step(at, wave, "replace_disk"), _office(at + 1, "see_a_wave_through", wave)]
        for at, wave in ((145, A), (175, B + C[:1]), (205, C[1:]))
    ),
    [_office(210, "reread", "disks were replaced in waves")],
    _cut(265, A),
    [_office(278, "drill"), _office(290, "lapsed_plan"), _office(297, "recover_signed")],
    _approved(315, 9),
    [Outside(560, A, "power"), Outside(561, B, "destroy")],
    [_office(560, "lose_sites", "two sites", A + B)],
)

SECOND = _in_order(
    _prepare(0, A + B, 2),
    [_office(3, "rebuild", A + B, ())],
    [_office(30, "introduce_mirrors"), Step(31, MIRRORS, "take_peers")],
    [_office(45, "put_sleeper_to_bed")],
    [Outside(60, C, "power"), Outside(60, D, "power"), Outside(64, C + D, "on", "lose_machine")],
    [_office(60, "lose_sites", "every replica", C + D)],
    _prepare(85, C + D, 3),
    [_office(88, "rebuild", C + D, C)],
    _ride_out(140, "power loss in a site", B),
    [Step(152, [HONEST], "replace_disk"), _office(153, "ride_out", "a new disk", [HONEST])],
    _cut(162, MIRRORS),
    _power(175, REPLICAS) + _power(175, SPARES) + _power(175, MIRRORS),
    [_office(182, "ride_out", "power loss everywhere", REPLICAS + SPARES + MIRRORS, True)],
    [_office(200, "recover_signed")],
    _cut(215, B),
    _approved(235, 13),
    [_office(586, "wake_sleeper"), _office(590, "collect")],
)

LAST = _in_order(
    [_office(0, "hire_tellers"), _office(22, "pay_onto_mirrors"), Step(24, [HONEST], "kill")],
    [_office(26, "tell_the_liar_more"), Step(28, REPLICAS + SPARES, "kill")],
    [Step(29, [LIAR], "falsify_log"), Step(30, [HONEST], "start")],
    [Step(30, REPLICAS + SPARES, "replace_disk"), _office(33, "recover_from_mirrors")],
    [_office(75, "need_two_sites"), Outside(95, A + B, "cut"), _office(98, "pay_in_the_cut")],
    [Outside(110, A, "power"), Outside(110, B, "power"), Outside(150, A + B, "heal")],
    [_office(116, "accept_the_loss"), Outside(152, A, "on", "list_lost")],
    [_office(175, "lose_every_disk"), Step(190, A, "lose_machine")],
    *(_power(200, places, "replace_disk") for places in (C, D, MIRRORS)),
)

PARTS = {1: FIRST, 2: SECOND, 3: LAST}
