"""Keys: who holds them, and their changes."""

import shutil

from rigs.service import LONG, require


def ask_to_change(service, request, headers=()):
    """Sends a change of the directory with its precondition, as the clients do."""
    headers = {**dict(headers), "Kedge-Precondition": "new"}
    while (answer := service.ask("/v1/directory", request, "operator", LONG, headers))[0] == 409:
        headers["Kedge-Precondition"] = answer[1]["error"]["precondition"]
    return answer


def change(service, *changes):
    status, reply = ask_to_change(service, {"changes": changes})
    require(status == 200, reply)


def operators(service):
    return set(service.ask("/v1/directory", caller="operator", seconds=LONG)[1]["operator"])


def use_key(service, stem):
    for kind in ("pem", "key"):
        shutil.copy(f"{stem}.{kind}", service.office / f"operator.{kind}")
