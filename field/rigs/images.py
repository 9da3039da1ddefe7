"""Copies of disks and machines."""

import shutil
import signal

from rigs.service import LONG, empty, require


def image(service, name, folder):
    """Copies `folder` of a paused node, and gives the function that puts the copy back."""
    copy = service.office / f"image-{name}"
    service.signal(signal.SIGSTOP, name)
    shutil.copytree(folder, copy)
    service.signal(signal.SIGCONT, name)

    def put_back():
        service.kill(name)
        shutil.rmtree(folder)
        shutil.copytree(copy, folder)

    return put_back


def files(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def copies(folder, reference):
    return sum(content.count(reference.encode()) for content in files(folder).values())


def flip(file, place):
    content = bytearray(file.read_bytes())
    content[place] ^= 1
    file.write_bytes(content)


def take_images(service, folder):
    require(service.opens(LONG), "a replica lags")
    service.stop()
    shutil.rmtree(folder, ignore_errors=True)
    for name in service.names:
        shutil.copytree(service.imaged(name), folder / name)
    service.start()
    return folder


def go_back(service, images, how):
    """Loses all since the `images`: by a `rollback` of every node, or an accepted `loss`."""
    service.kill()
    if how == "loss":
        service.lose_keepers()
    for name in service.names:
        empty(service.imaged(name))
        if how == "rollback" or name == "replica1":
            shutil.copytree(images / name, service.imaged(name), dirs_exist_ok=True)
    service.seqno = 0
    service.start()
    if how == "loss":
        require((done := service.recover_as_advised()).ok, done)
    for _ in range(2 * (how == "rollback")):  # Each start begins a later term.
        require(service.opens(LONG), "the service did not reopen")
        service.stop()
        service.start()
