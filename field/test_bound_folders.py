"""systemd's `ReadWritePaths` binds a folder whether or not its disk is mounted."""

from rig import LONG, empty, expect, require, within


def test_a_bind_mount_does_not_pass_for_the_missing_disk(isolated_site):
    service, network = isolated_site.service(), isolated_site.network
    data = service.data("replica3")
    service.stop("replica3")
    empty(data)
    network.mount(data, "-t", "tmpfs", "disk")
    service.start("replica3")
    require(service.opens(LONG) and (service.node("replica3") / "data-mount").exists(), "no note")
    service.stop("replica3")
    network.unmount(data)
    network.mount(data, "--bind", data)
    service.start("replica3")
    refused = within(LONG, lambda: not service.is_running("replica3"))
    expect(refused and not list(data.iterdir()), "a refusal", service.status("replica3"))
