"""Workers with no state send each payment several times, to different replicas, as nodes fail."""

import random
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from rigs.ids import mixed, places, request, send
from rigs.outages import lose_every_disk
from rigs.service import LONG, THREE, require, within

WORKERS = 6


class Queue:
    """Hands each of its few newest ids to any worker that asks, and now and then an old one."""

    def __init__(self, service):
        self.service, self.ids = service, mixed(8)
        self.answers = defaultdict(set)
        self.unfound = []
        self.closed = threading.Event()

    def work(self, seed):
        chance = random.Random(seed)
        while not self.closed.is_set():
            id = chance.choice(self.ids[-8:] if chance.random() < 0.8 else self.ids)
            name, was_known = chance.choice(THREE), id in self.answers
            match chance.choice(("pay", "pay", "pay", "cancel", "read")):
                case "pay":
                    body = request([id, *chance.choices(self.ids[-8:], k=3)])
                    status, reply = self.service.call(name, "/v1/payments", body)
                case "cancel":
                    status, reply = self.service.call(name, f"/v1/payments/{id}/cancel", [0])
                case _:
                    status, reply = self.service.call(name, f"/v1/payments/{id}")
            if status == 200:
                for answered, place in places(reply.get("results", [reply])).items():
                    self.answers[answered].add(place)
                self.ids += mixed(2)
            elif status == 404:
                self.unfound += [id] * was_known
            else:
                time.sleep(0.02)

    def goes_on(self):
        goal = len(self.answers) + 120
        require(within(LONG, lambda: len(self.answers) >= goal), "the workers get no answers")


def test_no_id_is_used_twice_through_elections_restarts_and_recoveries(site):
    service = site.service(snapshot_every=25, archive=site.dir / "archive")
    queue = Queue(service)
    with ThreadPoolExecutor(WORKERS) as pool:
        workers = pool.map(queue.work, range(WORKERS))
        try:
            for _ in range(2):
                queue.goes_on()
                leader = service.leader()
                service.kill(leader)
                queue.goes_on()
                service.start(leader)
                require(service.opens(LONG), "a replica did not come back")
            require((recovered := service.recover()).ok, recovered)
            queue.goes_on()
            service.kill()
            service.start()
            queue.goes_on()
        finally:
            queue.closed.set()
        list(workers)
    require(service.opens(LONG), "the replicas did not come back")
    final = places(send(service, queue.ids))
    require(within(LONG, service.is_archived), "the archive lags")
    lose_every_disk(service)
    require((recovered := service.recover_as_advised()).ok, recovered)

    again = send(service, queue.ids)
    assert all(result.get("repeated") for result in again) and places(again) == final
    assert {id: {final[id]} for id in queue.answers} == queue.answers
    assert queue.unfound == []
    statuses = [status for _, status in final.values()]
    assert service.balance() == statuses.count("settled") and "cancelled" in statuses
