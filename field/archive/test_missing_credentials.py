"""The archive is on S3. A node that can do without it has no credentials."""

import pytest

from rigs.disasters import destroy
from rigs.guarded import start
from rigs.service import LONG, expect, known_issue, require, within


@known_issue("a node exits if its archive's credentials are not set")
@pytest.mark.parametrize("name", ["keeper1", "spare7"])
def test_a_keeper_or_a_clean_machine_runs_without_them(site, bucket, monkeypatch, name):
    service = start(site, archive="s3://b/ledger")
    if name in service.names:
        service.stop(name)
    else:
        destroy(service, *service.replicas)
        service.prepare(name)
    for key in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY":
        monkeypatch.delenv(key)
    monkeypatch.delenv("AWS_SHARED_CREDENTIALS_FILE", raising=False)
    service.start(name)
    require(within(LONG, lambda: not service.is_running(name) or service.status(name)), "it hangs")
    expect(service.is_running(name), "it to run", service.log(name)[-200:])
