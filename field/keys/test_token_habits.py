"""`kedge approve` signs with tokens that behave as common cards and readers do."""

import json
import subprocess
from pathlib import Path

import pytest

from rigs.service import kedge

SOFTHSM = "/usr/lib/softhsm/libsofthsm2.so"
# Passes every call on to SoftHSM, except as HABIT says. The numbers are places in CK_FUNCTION_LIST.
STAND_IN = r"""
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
typedef unsigned long N;
typedef N (*Call)();
static struct List { N version; Call calls[68]; } own, *real;
static int may_sign;
static int is(const char *habit) { return !!strstr(getenv("HABIT"), habit); }
static N slots(N present, N *list, N *count) {
    N result = real->calls[4](present, list, count);
    if (!result && is("unknown card")) { if (list) list[*count] = 77; ++*count; }
    return result;
}
static N token(N slot, char *info) {
    if (slot == 77) return 0xE1; /* CKR_TOKEN_NOT_RECOGNIZED */
    N result = real->calls[6](slot, info);
    if (is("pad")) *(N *)(info + 96) |= 0x100; /* CKF_PROTECTED_AUTHENTICATION_PATH */
    return result;
}
static N login(N handle, N user, char *pin, N length) {
    if (is("pad") && pin) return 0x07; /* CKR_ARGUMENTS_BAD */
    if (is("pad")) pin = "4711", length = 4;
    if (user != 2) return real->calls[18](handle, user, pin, length); /* CKU_CONTEXT_SPECIFIC */
    return (may_sign = length == 4 && !memcmp(pin, "4711", 4)) ? 0 : 0xA0;
}
static N attributes(N handle, N object, N *wanted, N count) {
    N result = real->calls[24](handle, object, wanted, count);
    /* CKA_ALWAYS_AUTHENTICATE */
    if (is("asks") && wanted[0] == 0x202 && wanted[1]) *(char *)wanted[1] = 1;
    return result;
}
static N begin(N handle, void *how, N key) {
    may_sign = !is("asks");
    return real->calls[42](handle, how, key);
}
static N sign(N handle, void *data, N length, void *out, N *out_length) {
    return may_sign ? real->calls[43](handle, data, length, out, out_length) : 0x101;
}
N C_GetFunctionList(struct List **out) {
    ((Call)dlsym(dlopen(SOFTHSM, RTLD_NOW), "C_GetFunctionList"))(&real);
    own = *real;
    own.calls[4] = slots, own.calls[6] = token, own.calls[18] = login;
    own.calls[24] = attributes, own.calls[42] = begin, own.calls[43] = sign;
    *out = &own;
    return 0;
}
"""


def run(words, **more):
    subprocess.run(words.split(), check=True, capture_output=True, text=True, **more)


@pytest.mark.parametrize("habit", ["asks", "unknown card", "pad", "twins", "twins, asks, pad"])
def test_each_key_signs(site, monkeypatch, habit):
    (site.dir / "tokens").mkdir()
    monkeypatch.chdir(site.dir)
    for name, value in ("HOME", site.dir), ("SOFTHSM2_CONF", site.dir / "conf"), ("HABIT", habit):
        monkeypatch.setenv(name, str(value))
    Path("conf").write_text(f"directories.tokendir = {site.dir / 'tokens'}\n")
    Path("pin").write_text("4711\n")
    plan = {"identity": "ab" * 32, "version": 1, "plan": {"changes": [{"operators_needed": 2}]}}
    Path("plan").write_text(json.dumps(plan | {"signatures": []}))
    run(f'cc -std=gnu11 -shared -fPIC -DSOFTHSM="{SOFTHSM}" -o own.so -xc - -ldl', input=STAND_IN)
    run("softhsm2-util --init-token --free --label ops --pin 4711 --so-pin 4711")
    names = ["01", "02"] if "twins" in habit else ["01"]
    for name in names:
        run(f"openssl genpkey -algorithm EC -pkeyopt group:P-256 -out {name}.key")
        run(f"openssl req -x509 -key {name}.key -subj /CN=op -out {name}.pem")
        run(f"softhsm2-util --import {name}.key --token ops --pin 4711 --label signing --id {name}")
    pin = () if "pad" in habit else ("--pin-file", "pin")
    for count, name in enumerate(names, 1):
        done = kedge("approve", "plan", "--cert", f"{name}.pem", "--pkcs11", "./own.so", *pin)
        assert done.ok and len(done.json["signers"]) == count, done
