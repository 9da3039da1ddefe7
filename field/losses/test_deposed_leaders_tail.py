"""The last resort keeps what a deposed leader never committed. The bank was told otherwise."""

import secrets
import shutil
from concurrent.futures import ThreadPoolExecutor

from rigs.bank_programs import Desk, go_back_to
from rigs.holds import add_payee
from rigs.iso20022 import Gateway, new_uetr, pacs008, transfer
from rigs.service import LONG, expect, known_issue, open_segment, require, within


def long_transfer(uetr, amount):
    lines = "".join(f"<Ustrd>{secrets.token_hex(64)}</Ustrd>" for _ in range(60))
    return transfer(uetr, amount).replace("</Cdtr>", f"</Cdtr><RmtInf>{lines}</RmtInf>")


@known_issue("a kept tail settles what was rejected", always=False)
def test_a_rejected_transfer_does_not_settle_in_the_last_resort(isolated_site):
    site = isolated_site
    service = add_payee(site.service(), limit=1000)
    desk, leader = Desk(service, site.dir / "desk"), service.leader()
    rest = service.ports_of(*(name for name in service.names if name != leader))
    at_leader = "--url", f"https://127.0.0.1:{service.ports[leader]}"
    gateway = Gateway(site, service, "bank", "--identity", desk.identity, *at_leader)
    require(gateway.send(pacs008(transfer(new_uetr(), "0.01"))) == ["ACSC"], "the first transfer")
    require(service.opens(LONG), "a replica lags")

    def written():
        return len(open_segment(service.data(leader)).read_bytes().rstrip(b"\0"))

    # The links fail just as the leader has written the transfer.
    message = pacs008(long_transfer(new_uetr(), "9.00"))
    site.network.drop_large_calls(service.ports[leader], rest)
    before = written()
    with ThreadPoolExecutor() as pool:
        pool.submit(gateway.post, message)
        require(within(LONG, lambda: written() > before + 3000), "the leader has not written it")
        gateway.kill()
    site.network.cut([service.ports[leader]], rest)
    service.kill(leader)
    survivor = shutil.copytree(service.data(leader), site.dir / "survivor")

    # Under the next leader it lacks funds. The bank is told so, and refunds its customer.
    gateway = Gateway(site, service, "bank", "--identity", desk.identity)
    require(gateway.send(pacs008(transfer(new_uetr(), "5.00"))) == ["ACSC"], "another transfer")
    require((said := gateway.send(message)) == ["RJCT AM04"], said)
    gateway.kill()

    site.network.heal()
    go_back_to(service, survivor)
    identity = service.ask("/v1/status", seconds=LONG)[1]["fingerprint"]
    accepted = desk.run("follow", "--once", "--accept", identity)
    said = Gateway(site, service, "bank", "--identity", desk.identity).send(message)
    expect(said[0].startswith("RJCT"), "it to stay rejected", f"{said}, after {accepted.json}")
