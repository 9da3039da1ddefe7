"""Payment files that come back."""

import json

from rigs.desk import (
    code,
)
from rigs.service import require


def have_rejected(service, desk, *words):
    service.operate("change-accounts", "A", "--freeze")
    require(code(done := desk.pay(*words)) == "payment_rejected", done)
    service.operate("change-accounts", "A", "--unfreeze")


def padded(path, references, first=0):
    row = {"from": "A", "to": "B", "amount": 1, "currency": "EUR"}
    references = [*references[:first], *(f"{it}  " for it in references[first:])]
    path.write_text(json.dumps([row | {"reference": it} for it in references]))
    return "--file", path
