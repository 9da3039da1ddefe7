"""Every machine is put back from an image, and the archive that knows better is damaged."""

import shutil

from rigs.archives import archived_service, pay_into_archive, runs
from rigs.mirrors import rot
from rigs.operators import kept, loss_after
from rigs.service import expect, known_issue


@known_issue("without keepers, a damaged run makes the archive agree with the disks", always=False)
def test_a_damaged_run_does_not_make_the_archive_agree(site):
    service, archive = archived_service(site, snapshot_every=200_000)
    pay_into_archive(service, 10)
    service.kill()
    images = shutil.copytree(service.office / "nodes", site.dir / "images")
    service.start()
    pay_into_archive(service, 250)
    pay_into_archive(service, 50)
    service.kill()
    shutil.rmtree(service.office / "nodes")
    images.rename(service.office / "nodes")
    rot(max(runs(archive), key=lambda run: run.stat().st_size))
    service.start(flags=["--hold"])
    recovery = service.recover()
    is_honest = not recovery.ok or loss_after(recovery) is not None or kept(service) == service.paid
    expect(is_honest, f"a refusal, a recorded loss or {service.paid} payments", recovery)
