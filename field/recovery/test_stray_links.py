"""A link that cannot be followed stops nothing, unless history may lie behind it."""

from rigs.archives import archived_service, pay_into_archive
from rigs.operators import await_evidence, code
from rigs.service import THREE, expect, kedge


def break_link(path):
    path.parent.mkdir(exist_ok=True)
    path.symlink_to("x" * 300)  # An error that even root gets.


def test_links_beside_a_replicas_snapshots_do_not_keep_it_from_opening(site):
    service = site.service()
    service.pay(1300)
    await_evidence(service, *THREE)
    service.kill()
    for node in THREE:
        for name in "latest", "ledger/latest", "snapshots/latest", f"snapshots/{500:020}.snapshot":
            break_link(service.data(node) / name)
    service.start()
    expect(service.try_to_pay(), "a payment", service.status("replica1").get("message"))
    assert service.balance() == service.paid


def test_only_a_link_with_a_name_of_the_archives_own_leaves_it_unread(site):
    service, archive = archived_service(site)
    pay_into_archive(service, 10)
    service.kill()

    def rehearse():
        return kedge("rehearse", "--archive", archive, "--identity", service.identity)

    for folder in ".", "ledger", "snapshots", "unsealed":
        break_link(archive / folder / "latest")
    expect((drill := rehearse()).ok, "success", drill)
    for name in f"snapshots/{500:020}.snapshot", f"ledger/{1:020}-{500:020}-{0:016}.segment":
        break_link(archive / name)
        expect(code(drill := rehearse()) == "archive_unread", f"{name} to be missed", drill)
        (archive / name).unlink()
