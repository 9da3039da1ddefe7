"""Queries and alerts over the nodes' real metrics. Needs `promtool`."""

import json
import subprocess
from contextlib import closing

from rigs.service import require


def series_of(service, name):
    role = "keeper" if service.role(name) == "keeper" else "replica"
    labels = f'job="kedge",instance="{name}",role="{role}"'
    yield f"up{{{labels}}}", int(service.is_running(name))
    if not service.is_running(name):
        return
    with closing(service.connect(name, "operator")) as node:
        node.request("GET", "/metrics")
        lines = node.getresponse().read().decode().splitlines()
    for metric, value in (it.rsplit(" ", 1) for it in lines if it.startswith("kedge_")):
        metric, _, own = metric.rstrip("}").partition("{")
        if not metric.endswith("_bucket"):
            yield f"{metric}{{{labels},{own}}}", value


def query(service, expression, *rule_files):
    """Its result as text, had the metrics stood as they are for ten minutes."""
    inputs = [
        {"series": series, "values": " ".join([str(value)] * 11)}
        for name in service.names
        for series, value in series_of(service, name)
    ]
    # promtool shows a result only by failing a test.
    asked = {"expr": expression, "eval_time": "10m", "exp_samples": [{"labels": "no", "value": 0}]}
    tests = [{"interval": "1m", "input_series": inputs, "promql_expr_test": [asked]}]
    file = service.office.with_suffix(".rules")
    file.write_text(json.dumps({"rule_files": list(map(str, rule_files)), "tests": tests}))
    done = subprocess.run(
        ["promtool", "test", "rules", file], capture_output=True, text=True, check=False
    )
    require("got:" in (said := done.stdout + done.stderr), said)
    return said.split("got:")[1].strip()
