"""A status that says that all is well names every loss that was accepted."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rigs.bank_programs import go_back_to, image_of
from rigs.service import LONG, expect, kedge, require


def test_a_stall_hides_no_accepted_loss(site):
    service = site.service()
    go_back_to(service, image_of(service, site.dir / "backup"))
    require(service.opens(LONG), "a replica stays closed")
    # The command reads the recoveries once this has failed to give a status.
    silent = site.enter_context(socket.create_server(("127.0.0.1", 0)))
    silent.settimeout(LONG)
    ports = service.ports["replica1"], silent.getsockname()[1]
    urls = ",".join(f"https://127.0.0.1:{port}" for port in ports)
    with ThreadPoolExecutor() as pool:
        asking = pool.submit(kedge, "status", "--dir", service.office, "--url", urls)
        with silent, silent.accept()[0]:
            time.sleep(0.5)
            service.signal(signal.SIGSTOP, "replica1")
        time.sleep(4)
        service.signal(signal.SIGCONT, "replica1")
    done = asking.result()
    expect(not done.ok or done.names("accepted the loss"), "the loss, or no verdict", done.text)
