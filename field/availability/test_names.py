"""Host names that are not one IPv4 address."""

import os
import subprocess
from unittest.mock import patch

from rigs.service import KEEPERS, THREE, in_toml, kedge, one_operator, require, within

NAME = "only-ipv6.test"
# Stands in for the site's DNS, for the programs that the test starts.
RESOLVER = f"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>

int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints,
                struct addrinfo **found) {{
    __typeof__(getaddrinfo) *next = dlsym(RTLD_NEXT, "getaddrinfo");
    return next(name && !strcmp(name, "{NAME}") ? "::1" : name, port, hints, found);
}}
"""


def test_a_service_whose_names_have_only_ipv6_addresses_opens_and_pays(site):
    """No `listen` is given, so each node chooses where it listens."""
    library, config = site.dir / "resolver.so", site.dir / "cluster.toml"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-ldl", "-o", library]
    subprocess.run(compiler, input=RESOLVER, text=True, check=True)
    service = site.machines(site.dir / "office", THREE + KEEPERS[:3])
    tables = [
        f'[[{service.role(name)}s]]\nname = "{name}"\nurl = "https://{NAME}:{port}"'
        for name, port in service.ports.items()
    ]
    config.write_text(
        "\n".join(['banks = ["bank"]', "own_keepers = true", *in_toml(one_operator()), *tables])
    )

    with patch.dict(os.environ, LD_PRELOAD=str(library)):
        require(kedge("init", "--config", config, "--dir", service.office).ok, "init failed")
        service.start()
        opens = within(60, lambda: kedge("status", "--dir", service.office).ok)
        assert opens, kedge("status", "--dir", service.office)
        terms = ["--bank", "bank", "--currency", "EUR", "--credit-limit", 5]
        service.operate("open-accounts", *terms, "A", "B")
        paid = service.as_bank(
            "pay", "--from", "A", "--to", "B", "--amount", 1, "--currency", "EUR"
        )
        assert paid.ok, paid
