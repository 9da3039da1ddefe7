"""The ways in which a bank's folder can pay, decide and read. Each gives statuses."""

import base64
import json
from urllib.parse import urlencode

from kedge import Decision, Hold, Payment
from rigs.iso20022 import OTHER, OTHER_HELD, Gateway, new_uetr, pacs002, pacs008, pacs028, transfer
from rigs.service import require


class Python:
    def __init__(self, site, service, desk, bank):
        self.client = site.enter_context(desk.client())

    def pay(self, rows, atomic=False):
        return [it.status for it in self.client.pay(list(map(as_payment, rows)), atomic=atomic)]

    def cancel(self, id):
        return self.client.cancel(id).status

    def decide(self, id, confirm):
        return self.client.decide([Decision("bank", id, confirm)])[0].status

    def look_up(self, id):
        return self.client.payment(id, bank="bank")["status"]

    def page(self, id):
        return list(self.client.transactions(id=id, kinds="all"))[-1]["status"]


class PythonChannel(Python):
    def pay(self, rows, atomic=False):
        if atomic:
            return super().pay(rows, atomic)
        channel = self.client.channel(rows[0]["id"])
        return [it.status for it in channel.pay(list(map(as_payment, rows)))]

    def look_up(self, id):
        return (self.client.payment(id) or self.client.payment(id, bank="bank"))["status"]


class Json:
    def __init__(self, site, service, desk, bank):
        self.gateway = Gateway(site, service, bank, "--identity", desk.identity)

    def call(self, path, body=None):
        status, reply = self.gateway.fetch(path, None if body is None else json.dumps(body))
        require(status == 200, reply)
        return json.loads(reply)

    def pay(self, rows, atomic=False):
        results = self.call("/v1/payments", {"payments": rows, "atomic": atomic})["results"]
        return [it["status"] for it in results]

    def cancel(self, id):
        return self.call(f"/v1/payments/{id}/cancel", {})["status"]

    def decide(self, id, confirm):
        body = {"decisions": [{"bank": "bank", "id": id, "confirm": confirm}]}
        return self.call("/v1/decisions", body)["results"][0]["status"]

    def look_up(self, id):
        return self.call(f"/v1/payments/{id}?bank=bank")["status"]

    def page(self, id):
        query = urlencode({"id": id, "kinds": "all"})
        return self.call(f"/v1/transactions?{query}")["transactions"][-1]["status"]


class JsonChannel(Json):
    def pay(self, rows, atomic=False):
        turn = {"channel": new_uetr(), "sequence": 1}
        results = self.call("/v1/payments", {"payments": rows, "atomic": atomic, **turn})["results"]
        return [it["status"] for it in results]

    def look_up(self, id):
        (own,) = self.call("/v1/payments/lookup", {"ids": [id]})["payments"]
        return own["status"] if own else super().look_up(id)


class Iso(Json):
    """It says only RJCT of every failure, and has no groups, messages or cancellations."""

    def send(self, message):
        (said,) = self.gateway.send(message)
        return {"ACSC": "settled", "PDNG": "held", "RJCT": "failed"}[said[:4]]

    def pay(self, rows, atomic=False):
        if atomic or not rows[0]["amount"] or rows[0].get("hold", {}).get("ms") == 1:
            return super().pay(rows, atomic)
        (row,) = rows
        payee = OTHER_HELD if "hold" in row else OTHER
        return [self.send(pacs008(transfer(row["id"], f"{row['amount'] / 100:.2f}", payee=payee)))]

    def decide(self, id, confirm):
        return self.send(pacs002(id, "ACCP" if confirm else "RJCT"))

    def look_up(self, id):
        (said,) = self.gateway.send(pacs028(id))
        return "failed" if said.startswith("RJCT") else super().look_up(id)


class Commands:
    def __init__(self, site, service, desk, bank):
        self.desk = desk

    def pay(self, rows, atomic=False):
        (file := self.desk.dir / "rows.json").write_text(json.dumps(rows))
        done = self.desk.run("pay", "--file", file, *["--atomic"] * atomic)
        require("results" in done.json, done)
        return [it["status"] for it in done.json["results"]]

    def cancel(self, id):
        return self.desk.run("payment", id, "--cancel").json["status"]

    def decide(self, id, confirm):
        done = self.desk.run("decide", "--bank", "bank", id, "--confirm" if confirm else "--refuse")
        return done.json["results"][0]["status"]

    def look_up(self, id):
        return self.desk.run("payment", id, "--bank", "bank").json["status"]

    def page(self, id):
        done = self.desk.run("transactions", "--id", id, "--kinds", "all")
        return done.json["transactions"][-1]["status"]


INTERFACES = Python, PythonChannel, Json, JsonChannel, Iso, Commands


def as_payment(row):
    hold = Hold(**row["hold"]) if "hold" in row else None
    attachment = base64.b64decode(row["attachment"]) if "attachment" in row else None
    values = row["from"], row["to"], row["amount"], row["currency"]
    return Payment(*values, id=row["id"], hold=hold, attachment=attachment)
