"""Right checksums make no version sound. `kedge archive restore` puts back the signed one."""

import zlib

import pytest

from rigs import ids
from rigs.archives import pay_into_archive
from rigs.frames import header, split
from rigs.seaweed import LockedBucket
from rigs.service import LONG, empty, expect, kedge, require, within

PLACE, MARK = "s3://locked/p", "invoice"


def framed(frames, rest):
    return b"".join(header(tag, len(body), zlib.crc32(body)) + body for tag, body in frames) + rest


def forged_run(content, how):
    frames, rest = split(content)
    for _, body in frames:
        if (at := body.find(MARK.encode())) < 0:
            continue
        if how == "blanked":
            body[16:] = b"\0"
        else:
            body[at] ^= 1
    return framed(frames, rest)


def forged_part(content, kind):
    frames, rest = split(content)
    (body,) = (body for tag, body in frames if tag[2:3] == kind)
    body[-1] ^= 1
    return framed(frames, rest)


def files(bucket, folder):
    keys = (it for it in bucket.listed("?list-type=2", "Key") if it.startswith(f"p/{folder}/"))
    return {key: bucket.call("GET", f"/{key}") for key in keys}


def overwrite(bucket, contents):
    for key, content in contents.items():
        require(bucket.call("PUT", f"/{key}", content) is not None, f"{key} is unharmed")


def restore(service):
    done = kedge("archive", "restore", "--archive", PLACE, "--identity", service.identity)
    require(done.ok, done)
    return done.json


@pytest.mark.parametrize("how", ["altered", "blanked"])
def test_forged_runs_lose_no_payment(site, monkeypatch, how):
    bucket = LockedBucket(site, monkeypatch)
    service = site.service(archive=PLACE, snapshot_every=200_000)
    service.pay(300, MARK)
    require(within(LONG, service.is_archived), "not archived")
    service.pay(300, MARK)
    pay_into_archive(service, 0)
    service.stop()
    service.lose_keepers()
    for name in service.names:
        empty(service.data(name))
    true = files(bucket, "unsealed") | files(bucket, "unconfirmed")
    overwrite(bucket, {key: forged_run(content, how) for key, content in true.items()})
    service.start()

    refused = service.recover_as_advised()
    expect(not refused.ok and refused.names("kedge archive restore"), "that advice", refused)
    restored = restore(service)
    expect(restored["restored"] and not restored["unverified"], "all put back", restored)
    assert restore(service)["restored"] == 0
    expect((recovery := service.recover_as_advised()).ok, "a recovery", recovery)
    assert service.payments_from(1, LONG) == (600, 200)


def test_forged_derived_parts_and_ids_are_put_back(site, monkeypatch):
    bucket = LockedBucket(site, monkeypatch)
    service = site.service(archive=PLACE, snapshot_every=100)
    ids.fill(service, 12, 100)
    pay_into_archive(service, 1)
    has_run = within(LONG, lambda: any(it.endswith(".run") for it in files(bucket, "ids")))
    require(has_run, "no run of ids is archived")
    service.stop()
    segments, runs = files(bucket, "ledger"), files(bucket, "ids")
    # The delta, the manifest, the index, the slice and the list of ids.
    forged = {
        key: forged_part(segments[key], kind)
        for key, kind in zip(sorted(segments)[2:7], [b"D", b"M", b"I", b"C", b"F"], strict=True)
    }
    forged |= {key: it[:-33] + bytes([it[-33] ^ 1]) + it[-32:] for key, it in runs.items()}
    overwrite(bucket, forged)

    restored = restore(service)
    found = files(bucket, "ledger") | files(bucket, "ids")
    left = [key for key, content in (segments | runs).items() if found[key] != content]
    expect(not left, "the true files", (left, restored))
    assert restore(service)["restored"] == 0
