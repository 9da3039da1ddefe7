"""A mirror that outlasts the service tells the last resort what the banks had seen."""

import base64
import re
import shutil
from contextlib import closing

from rigs.mirrors import await_mirror, mirrored
from rigs.service import LONG, THREE, empty, expect, require, within


def headers_of_a_read(service):
    with closing(service.connect("mirror1")) as node:
        node.request("GET", "/v1/accounts/B")
        reply = node.getresponse()
        return reply.status == 200 and reply.headers


def test_the_last_resort_names_a_bank_that_told_only_a_mirror_what_it_had_seen(site):
    service = mirrored(site)
    service.pay(5)
    backup = service.back_up(site.dir / "backup")
    service.pay(7)
    await_mirror(service)
    headers = within(LONG, lambda: headers_of_a_read(service))
    seqno, root = re.split(r"\W", seen := headers["Kedge-Checkpoint"])
    signed = base64.b64decode(headers["Kedge-Signed-Checkpoint"])
    expect(int(seqno) >= service.seqno and bytes.fromhex(root) in signed, "it signed", headers)

    service.kill(*THREE)
    service.lose_keepers()
    status, reply = service.call("mirror1", "/v1/accounts/B", headers={"Kedge-Checkpoint": seen})
    expect(status == 503, "no answer without a replica", reply)
    for name in THREE:
        empty(service.data(name))
    shutil.copytree(backup, service.data("replica1"), dirs_exist_ok=True)
    service.start(*THREE)

    offer = re.search(r"--accept-loss-after (\d+)", (first := service.recover("--dry-run")).text)
    require(offer, first)
    plan = service.recover("--dry-run", "--accept-loss-after", offer[1])
    banks = [(it["name"], it["seen"]) for it in plan.json.get("banks", [])]
    expect(banks == [("bank", int(seqno))], "the bank that has seen more", plan.text)
