"""Links that pass heartbeats, but no block of payments."""

import os

from rigs.operators import FIVE
from rigs.outages import WATCH, expect_payments, leader_first, takes_payments
from rigs.service import expect, kedge, within


def test_the_others_go_on_without_a_leader_that_can_send_no_block(isolated_site):
    service = isolated_site.service(names=FIVE)
    leader, *others = leader_first(service)
    isolated_site.network.drop_large_packets(service.ports_of(leader))
    takes_payments(service, leader, 100, os.urandom(500).hex())
    expect_payments(service, *others, leader, seconds=WATCH)


def test_the_status_fails_while_no_block_can_commit(isolated_site):
    def is_truthful():
        return takes_payments(service, leader) or not kedge("status", "--dir", service.office).ok

    service = isolated_site.service()
    leader, *_ = leader_first(service)
    isolated_site.network.drop_large_packets(service.ports.values())
    takes_payments(service, leader, 100, os.urandom(500).hex())
    expect(within(WATCH, is_truthful), "a payment, or a status that fails", "neither")


def test_the_others_go_on_without_a_leader_that_can_send_the_keepers_no_block(isolated_site):
    service, network = isolated_site.service(), isolated_site.network
    leader, *others = leader_first(service)
    network.drop_large_calls(service.ports[leader], service.ports_of(*service.keepers))
    takes_payments(service, leader, 100, os.urandom(500).hex())
    expect_payments(service, *others, leader)
