"""A gateway whose token fails says so, and signs again by itself once the token is back."""

import json
import subprocess
from pathlib import Path

import pytest

from rigs.holds import add_payee, payment
from rigs.iso20022 import Gateway, new_uetr
from rigs.service import LONG, require, within
from rigs.tokens import SOFTHSM, move_to_token, new_key, plug_in_token

# The token is away while the file `away` exists. The numbers are places in CK_FUNCTION_LIST.
STAND_IN = r"""
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
typedef unsigned long N;
typedef N (*Call)();
static struct List { N version; Call calls[68]; } own, *real;
static int is_cut;
static int is(const char *habit) { return !strcmp(HABIT, habit); }
static int is_down(void) {
    while (is("hangs") && !access("away", F_OK)) usleep(50000);
    if (access("away", F_OK)) return is_cut;
    is_cut = is("must be initialized");
    return 1;
}
static N shift(void) { return is("changes its slot") && !access("was-away", F_OK); }
static N finalize(void *none) { is_cut = 0; return real->calls[1](none); }
static N slots(N present, N *list, N *count) {
    N result = is_down() ? 0x30 : real->calls[4](present, list, count);
    for (N at = 0; !result && list && at < *count; at++) list[at] += shift();
    return result;
}
static N token(N slot, void *info) {
    return is_down() ? 0x30 : real->calls[6](slot - shift(), info);
}
static N open_session(N slot, N flags, void *data, void *notify, N *handle) {
    return is_down() ? 0x30 : real->calls[12](slot - shift(), flags, data, notify, handle);
}
static N close_session(N handle) {
    return is("stays logged in") && is_down() ? 0x30 : real->calls[13](handle);
}
static N begin(N handle, void *how, N key) {
    return is_down() ? 0x30 : real->calls[42](handle, how, key);
}
N C_GetFunctionList(struct List **out) {
    ((Call)dlsym(dlopen(SOFTHSM, RTLD_NOW), "C_GetFunctionList"))(&real);
    own = *real;
    own.calls[1] = finalize, own.calls[4] = slots, own.calls[6] = token;
    own.calls[12] = open_session, own.calls[13] = close_session, own.calls[42] = begin;
    *out = &own;
    return 0;
}
"""


@pytest.mark.parametrize(
    "habit", ["hangs", "must be initialized", "changes its slot", "stays logged in"]
)
def test_a_gateway_is_unwell_while_its_token_is_away(site, monkeypatch, habit):
    plug_in_token(site, monkeypatch)
    names = f'-DHABIT="{habit}"', f'-DSOFTHSM="{SOFTHSM}"'
    building = "cc", "-std=gnu11", "-shared", "-fPIC", *names, "-o", "own.so", "-xc", "-", "-ldl"
    subprocess.run(building, input=STAND_IN, text=True, check=True)
    service = add_payee(site.service(names=["replica1"]), limit=1000)
    new_key(stem := service.office / "hardware")
    service.operate("key", "add", "--bank", "bank", f"{stem}.pem")
    move_to_token(stem)
    key = "--pkcs11", "./own.so", "--pin-file", "pin", "--cert", f"{stem}.pem"
    monkeypatch.setattr("rigs.iso20022.flags_of", lambda *_: ["--dir", service.office, *key])
    gateway = Gateway(site, service, "bank", timeout=3)

    def pays():
        return gateway.fetch("/v1/payments", json.dumps({"payments": [payment(new_uetr())]}))[0]

    def health():
        return gateway.fetch("/v1/health")[0]

    require(within(LONG, lambda: pays() == 200), "no payment")
    Path("away").touch()
    assert [pays(), pays(), health()] == [504, 504, 503]
    Path("away").rename("was-away")
    assert within(LONG, lambda: health() == 200) and within(LONG, lambda: pays() == 200)
