"""`kedge console`, read over plain HTTP and in a real browser."""

import html
import http.client
import json
import os
import re
import shutil
import subprocess
from contextlib import closing, contextmanager, suppress
from signal import SIGKILL
from urllib.parse import urlsplit

from rigs.holds import add_payee, pay, payment
from rigs.service import HUNG, LONG, THREE, kedge, program, require, within

HOSTILE = "<img src=x onerror=document.write(1)>"
# It finds no address but loopback, and starts no traffic of its own.
BROWSER = """chromium --headless --no-sandbox --disable-gpu --disable-dev-shm-usage --no-first-run
    --disable-background-networking --disable-component-update --disable-sync --no-proxy-server
    --disable-breakpad --dump-dom"""
ONLY_LOOPBACK = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"


@contextmanager
def console(*flags):
    """Gives its URL."""
    words = [program(), "--json", "console", "--listen", "127.0.0.1:0", *map(str, flags)]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as process:
        try:
            yield json.loads(process.stdout.readline())["url"]
        finally:
            process.kill()


def ask(url, method="GET", **headers):
    with closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=HUNG)) as connection:
        connection.request(method, "/", headers=headers)
        reply = connection.getresponse()
        return reply.status, reply.read().decode()


def text_of(page):
    return " ".join(html.unescape(re.sub("<[^>]*>", " ", page.split("<body>")[1])).split())


def await_page(url, *patterns):
    def is_complete():
        text = text_of(ask(url)[1])
        return all(re.search(pattern, text) for pattern in patterns)

    assert within(LONG, is_complete), f"{patterns} are not in {text_of(ask(url)[1])}"


def in_a_browser(url, folder):
    """The document as the browser has built it."""
    folder.mkdir()
    words = [*BROWSER.split(), ONLY_LOOPBACK, f"--user-data-dir={folder}", url]
    home = {"PATH": os.environ["PATH"], "HOME": str(folder)}
    with (folder / "page").open("w") as page, (folder / "log").open("w") as log:
        browser = subprocess.Popen(words, stdout=page, stderr=log, env=home, process_group=0)
    try:
        require(browser.wait(HUNG) == 0, (folder / "log").read_text())
    finally:
        with suppress(ProcessLookupError):
            os.killpg(browser.pid, SIGKILL)
    return (folder / "page").read_text()


def test_a_browser_shows_the_sites_and_a_banks_name_as_text(site):
    service = site.service(names={"replica1": "north"})
    service.operate("bank", "add", HOSTILE, service.new_key("hostile"))
    service.operate("open-accounts", "--bank", HOSTILE, "--currency", "EUR", "H")
    with console("--dir", service.office) as url:
        await_page(url, "onerror")
        page = in_a_browser(f"{url}/paused", site.dir / "browser")
    assert f"{HOSTILE} EUR 0 0 0 0" in text_of(page) and "<img" not in page, page
    assert "north replica1 " in text_of(page), page


def test_it_only_reads_and_only_for_this_machine(site):
    service = site.service(names=["replica1"])
    refused = kedge("console", "--dir", service.office, "--listen", "0.0.0.0:0")
    assert not refused.ok and refused.names("listen on loopback"), refused
    with console("--dir", service.office) as url:
        port = urlsplit(url).port
        assert ask(url)[0] == ask(url, Host=f"localhost:{port}")[0] == 200
        assert ask(url, Host=f"rebound.example:{port}")[0] == 403
        assert ask(url, Origin="https://other.example")[0] == 403
        assert ask(url, "POST")[0] == 405


def test_a_bank_sees_its_own_position_through_an_outage_and_a_recovery(site):
    service = add_payee(site.service(), 10_000)
    pay(service, [payment("first", 1250)])
    assert sum(service.status(name)["payments"] for name in THREE) >= 1
    # Should the date end meanwhile, the figures before the last would change.
    position = r"now bank EUR \S+ \S+ 0 -1,250$"
    flags = ["--url", f"https://127.0.0.1:{service.ports['replica1']}"]
    flags += ["--identity", shutil.copy(service.identity, site.dir)]
    flags += ["--cert", service.office / "banks/bank.pem"]
    with console(*flags, "--key", service.office / "banks/bank.key") as url:
        await_page(url, "Payments flow", "3 of 3 replicas work", "3 of 3 keepers work", position)

        service.kill(*THREE)
        silent = "replica1, replica2, replica3: .* Next: Start what is down"
        stale = "They cannot be read now"
        await_page(url, "No payment can commit", silent, "keeper1 keeper open", stale, position)

        service.start()
        require(service.opens(LONG), "the replicas did not reopen")
        require((recovery := service.recover()).ok, recovery)
        pay(service, [payment("second", 50)])
        await_page(url, "Payments flow", "Epoch 1.*nothing lost", "-1,300$")
