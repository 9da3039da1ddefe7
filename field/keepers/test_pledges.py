"""What a keeper's start does with the entries beyond its pledge, and with a damaged pledge."""

import pytest

from rigs.disasters import expect_nothing_lost, lose_everything
from rigs.disks import library
from rigs.forged_snapshots import append_to_log
from rigs.intruder import TIME_PASSED, Intruder
from rigs.keepers import counts
from rigs.service import KEEPERS, LONG, THREE, expect, require, within

FEW = KEEPERS[:3]
# Stands for a judge that dies of one block: the program ends as it would pledge the entry $DEADLY.
DIES = r"""
#define _GNU_SOURCE
#include <endian.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t write(int fd, const void *bytes, size_t count) {
    char link[32], path[4096] = "";
    uint64_t deadly = htobe64(atol(getenv("DEADLY")));
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/pledge") && count >= 8
        && !memcmp((const char *)bytes + count - 8, &deadly, 8))
        _exit(70);
    return syscall(SYS_write, fd, bytes, count);
}
"""


@pytest.fixture
def service(site):
    service = site.service(names=[*THREE, *FEW])
    service.pay(5)
    service.await_keepers()
    return service


def test_a_block_that_kills_the_keepers_stops_one_start_and_is_kept(site, service):
    intruder = Intruder(service)
    intruder.add_block([TIME_PASSED])
    service.kill()
    preloaded = library(site, "dies", DIES)
    for name in FEW:
        append_to_log(service.data(name), intruder.unsent)
        service.environments[name] = {"LD_PRELOAD": str(preloaded), "DEADLY": str(intruder.index)}
    service.start(*FEW)
    require(within(LONG, lambda: not any(map(service.is_running, FEW))), "a keeper survived")

    service.start(*FEW)
    is_over = within(
        LONG, lambda: all(counts(service, it) or not service.is_running(it) for it in FEW)
    )
    expect(is_over and all(map(service.is_running, FEW)), "keepers that count", service.describe())
    for name in FEW:
        kept = [it.read_bytes() for it in service.data(name).glob("set-aside/*.segment.*")]
        expect(any(intruder.unsent[0] in it for it in kept), "the block in set-aside/", len(kept))
    lose_everything(service)
    expect_nothing_lost(service, service.recover())


def test_pledges_that_are_put_back_cost_no_payment_however_often(service):
    def pledges():
        return {name: (service.node(name) / "pledge").read_bytes()[-16:] for name in FEW}

    old = {name: (service.node(name) / "pledge").read_bytes() for name in FEW}
    service.pay(5)
    require(service.opens(), "some node is behind")
    service.kill(*THREE)
    require(within(LONG, lambda: len(set(pledges().values())) == 1), "a keeper is behind")
    new = pledges()
    for _ in range(2):
        service.kill(*FEW)
        for name, pledge in old.items():
            (service.node(name) / "pledge").write_bytes(pledge)
        service.start(*FEW)
        service.await_keepers()
        expect(within(LONG, lambda: pledges() == new), "the same pledges as before", pledges())
        service.stop(*FEW)
    service.start(*FEW)
    service.await_keepers()

    lose_everything(service)
    expect_nothing_lost(service, service.recover())


def test_a_pledge_that_is_too_long_raises_an_alarm_and_is_mended(service):
    for name in FEW[:2]:
        service.stop(name)
        (service.node(name) / "pledge").write_bytes(bytes(512))
        service.start(name)
        service.await_keepers()
        service.pay(1)
        require(service.opens(), "some node is behind")
        alarms = service.status(name)["alarms"]
        expect(any("`pledge`" in it for it in alarms), "an alarm", alarms)

    service.kill()
    service.start()
    expect(service.try_to_pay(), "payments after a power cut", service.describe())
