"""A benchmark's bank. It reads `[number, payments]` a line, and writes `[number, outcome]`."""

import json
import secrets
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import kedge

settings, own, output = json.loads(sys.argv[1]), threading.local(), threading.Lock()


def begin():
    own.client = kedge.Client(**settings)
    own.channel = own.client.channel(f"bench-{secrets.token_hex(8)}", 0)


def reply_to(rows):
    terms = "from", "to", "amount", "currency", "reference"
    payments = [kedge.Payment(*(row[term] for term in terms), id=row.get("id")) for row in rows]
    if payments[0].id:
        paid, origin = own.client.pay(payments), {"channel": "", "sequence": 0}
    else:
        paid = own.channel.pay(payments)
        origin = {"channel": own.channel.name, "sequence": own.channel.sequence}
    told = "seqno", "time", "status", "reason"
    return origin | {"results": [{name: getattr(it, name) for name in told} for it in paid]}


def answer(number, rows):
    try:
        outcome = {"Ok": reply_to(rows)}
    except Exception as error:
        outcome = {"Err": repr(error)}
    with output:
        print(json.dumps([number, outcome]), flush=True)


with ThreadPoolExecutor(int(sys.argv[2]), initializer=begin) as threads:
    print("ready", flush=True)
    for line in sys.stdin:
        threads.submit(answer, *json.loads(line))
