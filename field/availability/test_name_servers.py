"""The first of two name servers is silent, as when its site is lost."""

import socket
import subprocess
import threading
from contextlib import suppress

from rigs.service import KEEPERS, LONG, THREE, expect, in_toml, kedge, one_operator, require


def name_server(site, address, answers):
    """Every name has the address 127.0.0.1."""
    port = site.enter_context(socket.socket(type=socket.SOCK_DGRAM))
    port.bind((address, 53))

    def serve():
        with suppress(OSError):
            while answers:
                query, caller = port.recvfrom(512)
                question = query[12 : query.index(0, 12) + 5]
                records = int(question.endswith(bytes.fromhex("0001 0001")))
                head = query[:2] + bytes.fromhex(f"8180 0001 {records:04x} 0000 0000")
                record = bytes.fromhex("c00c 0001 0001 0000003c 0004 7f000001")
                port.sendto(head + question + record * records, caller)

    threading.Thread(target=serve, daemon=True).start()


def test_a_service_opens_and_recovers_beside_a_silent_name_server(isolated_site):
    site = isolated_site
    name_server(site, "127.0.1.1", answers=False)
    name_server(site, "127.0.1.2", answers=True)
    (listing := site.dir / "resolv.conf").write_text("nameserver 127.0.1.1\nnameserver 127.0.1.2\n")
    subprocess.run(["mount", "--bind", listing, "/etc/resolv.conf"], check=True)
    site.callback(subprocess.run, ["umount", "--lazy", "/etc/resolv.conf"], check=True)

    service = site.machines(site.dir / "office", THREE + KEEPERS[:3])
    config = site.dir / "cluster.toml"
    tables = (
        f'[[{service.role(name)}s]]\nname = "{name}"\nurl = "https://{name}.kedge.test:{port}"\n'
        f'listen = "127.0.0.1:{port}"\n'
        for name, port in service.ports.items()
    )
    config.write_text("\n".join([*in_toml({"banks": ["bank"]} | one_operator()), *tables]))
    require(kedge("init", "--config", config, "--dir", service.office).ok, "no service")
    service.start()
    for words in ("directory", "--timeout", LONG), ("status",):
        expect((done := kedge(*words, "--dir", service.office)).ok, words, done)
    expect((done := service.recover()).ok, "a recovery", done)
