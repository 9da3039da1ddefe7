"""`kedge follow` leads no stack past its own loss, and says that it has accepted only if it has."""

from rigs.bank_programs import (
    APPROVALS,
    Desk,
    checkpoint_of,
    go_back_to,
    image_of,
    pays,
    recover_approved,
    running,
)
from rigs.service import LONG, require


def test_a_checkpoint_file_serves_no_follower_that_starts_after_the_loss(site):
    """The file may have gone back in a power cut."""
    service = site.service(**APPROVALS)
    desk, file = Desk(service, site.dir / "desk"), site.dir / "newest"
    file.write_text(checkpoint_of(service))
    words, first = ("follow", "--once", "--checkpoint-file", file), desk.identity.read_text()
    require(desk.run(*words).ok, "no answer")
    backup = image_of(service, site.dir / "backup")
    service.pay(1)
    go_back_to(service, backup)
    assert desk.run(*words).names("loss_accepted") and desk.identity.read_text() == first


def test_a_checkpoint_that_is_left_in_a_script_serves_for_one_recovery(site):
    service = site.service(**APPROVALS)
    desk = Desk(service, site.dir / "desk")
    words = "follow", "--once", "--checkpoint", checkpoint_of(service)
    go_back_to(service, image_of(service, site.dir / "first"))
    assert [desk.run(*words).json.get("changed") for _ in range(2)] == [True, False]
    backup, followed = image_of(service, site.dir / "second"), desk.identity.read_text()
    service.pay(1)
    go_back_to(service, backup)
    assert desk.run(*words).names("loss_accepted") and desk.identity.read_text() == followed


def test_whoever_has_gone_past_a_loss_follows_a_lossless_recovery_and_nobody_else(site):
    service = site.service(**APPROVALS)
    stack, desk = (Desk(service, site.dir / name) for name in ("stack", "desk"))
    gateway, kept = running(site, desk), checkpoint_of(service)
    go_back_to(service, image_of(service, site.dir / "backup"))
    require(stack.run("follow", "--once", "--checkpoint", kept).ok, "the stack did not follow")
    require(pays(gateway) == "settled", "nor did the gateway")
    require(service.opens(LONG), "the replicas are not level")
    recover_approved(service)
    assert desk.pay("command") == desk.pay("python") == "loss_accepted"
    assert pays(gateway) == "settled" and stack.run("follow", "--once").ok
    assert service.identity.read_text() in stack.identity.read_text()


def test_accepting_an_identity_that_no_node_shows_fails(site):
    done = Desk(site.service(), site.dir / "desk").run("follow", "--once", "--accept", "ab" * 32)
    assert not done.ok and done.names("was not accepted"), done
