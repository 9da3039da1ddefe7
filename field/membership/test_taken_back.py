"""A replica that a recovery's roster lacks follows by itself, once the directory lists it again."""

from subprocess import DEVNULL, Popen

from rigs.service import LONG, expect, program, require, within

FIVE = [f"replica{number}" for number in range(1, 6)]


def test_a_replica_that_was_left_out_is_taken_back(site):
    service = site.service(names=FIVE)
    service.pay(10)
    service.kill("replica5")
    require(service.recover("--onto", ",".join(FIVE[:4])).ok, "no recovery")
    service.pay(10)
    service.start("replica5")
    is_out = within(LONG, lambda: "a recovery has ended" in service.log("replica5"))
    require(is_out, "it did not hear of the recovery")
    # The command waits for as long as the replica takes to catch up.
    words = [
        program(),
        "replica",
        "add",
        "replica5",
        "--dir",
        service.office,
        "--timeout",
        f"{LONG}",
    ]
    adding = site.enter_context(Popen(words, stdin=DEVNULL))
    site.callback(adding.kill)
    within(LONG, lambda: adding.poll() is not None)
    is_back = adding.poll() == 0 and service.opens(LONG)
    expect(is_back, "the replica to vote again", service.log("replica5").splitlines()[-1])


def test_a_spare_that_was_a_replica_follows_a_recovery_that_it_missed(site):
    service = site.service(names=[*FIVE, "spare1"])
    service.kill("replica5")
    service.operate("replica", "replace", "replica5", "spare1", "--timeout", LONG)
    service.operate("spare", "add", "replica5")
    service.start("replica5")
    service.pay(10)
    is_spare = within(LONG, lambda: service.status("replica5").get("role") == "spare")
    require(is_spare and service.opens(LONG), "not warm")
    service.stop("replica5")
    require(service.recover().ok, "no recovery")
    service.pay(10)
    service.start("replica5")
    has_followed = within(LONG, lambda: service.is_current("replica5"))
    expect(has_followed, "the spare to follow", service.log("replica5").splitlines()[-1])
