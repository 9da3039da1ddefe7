"""The retry rules, against a node that answers from a script over real TLS."""

import itertools
import json
import shutil
import socket
import ssl
import subprocess
import sys
import threading
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from kedge import (
    Client,
    HistoryLost,
    Outcome,
    OutcomeUnknown,
    Payment,
    Refused,
    SequenceConflict,
    Unavailable,
)

HANG_UP = (None, None)
SETTLED = (200, {"results": [{"seqno": 7, "status": "settled"}]})
ONE, OTHER = [Payment("A", "B", 1, "EUR")], [Payment("A", "B", 2, "EUR")]


def error(status, code, **more):
    return status, {"error": {"code": code, "message": "as scripted", **more}}


class Scripted(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.server.seen.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        status, body = self.server.script.pop(0)
        self.close_connection = status is None
        if status:
            data = json.dumps(body).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

    def do_GET(self):
        self.send_response(404)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


def make_certificate(folder, name, subject=None):
    command = (
        f"openssl req -x509 -newkey ed25519 -nodes -keyout {name}.key"
        f" -out {name}.pem -addext subjectAltName=IP:127.0.0.1"
    )
    words = [*command.split(), "-subj", f"/CN={subject or name}"]
    subprocess.run(words, cwd=folder, check=True, capture_output=True)
    return folder / f"{name}.pem", folder / f"{name}.key"


@pytest.fixture
def node(tmp_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*make_certificate(tmp_path, "service", "Kedge replica"))
    with ThreadingHTTPServer(("127.0.0.1", 0), Scripted) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.seen, server.script = [], []
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


@pytest.fixture
def connect(node, tmp_path):
    def channel(*script, patience=60, identity=tmp_path / "service.pem"):
        node.script += script
        certificate, key = make_certificate(tmp_path, "bank")
        urls = [f"https://127.0.0.1:{node.server_port}"]
        client = Client(
            urls, identity=identity, certificate=certificate, key=key, patience=patience
        )
        return client.channel("gw", sequence=0)

    return channel


def test_the_same_request_is_sent_until_it_is_answered(connect, node):
    troubles = [error(503, "no_leader"), HANG_UP, error(504, "outcome_unknown")]
    channel = connect(*troubles, error(405, "read_only"), SETTLED, SETTLED)
    assert channel.pay(ONE) == [Outcome(7, "settled")]
    channel.pay(OTHER)
    assert node.seen[:5] == [node.seen[0]] * 5
    assert [request["sequence"] for request in node.seen[4:]] == [1, 2]


def test_a_request_whose_body_came_too_slowly_is_sent_again(connect):
    assert connect(error(408, "body_too_slow"), SETTLED).pay(ONE) == [Outcome(7, "settled")]


def test_a_refused_request_leaves_its_number_free(connect, node):
    refusals = error(503, "recovering"), error(400, "malformed")
    channel = connect(SETTLED, *refusals, SETTLED, patience=0)
    channel.pay(OTHER)
    with pytest.raises(Unavailable):
        channel.pay(ONE)
    with pytest.raises(Refused, match="malformed"):
        channel.pay(OTHER)
    channel.pay(ONE)
    assert [request["sequence"] for request in node.seen] == [1, 2, 2, 2]


def test_a_request_that_an_earlier_run_may_have_sent_is_never_said_not_to_be_applied(connect):
    channel = connect(error(503, "recovering"), SETTLED, patience=0)
    for payments in (ONE, OTHER):
        with pytest.raises(OutcomeUnknown):
            channel.pay(payments)
    assert channel.pay(ONE)[0].settled


def test_an_interrupt_while_the_outcomes_are_made_does_not_pay_twice(connect, node, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    channel = connect(SETTLED, SETTLED)
    with monkeypatch.context() as patched, pytest.raises(KeyboardInterrupt):
        patched.setattr("kedge.model.Outcome", interrupt)
        channel.pay(ONE)
    assert channel.pay(ONE)[0].settled
    assert [request["sequence"] for request in node.seen] == [1, 1]


def test_a_client_outlasts_a_spell_in_which_no_thread_can_start(connect, monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    channel = connect(SETTLED, patience=0)
    with monkeypatch.context() as patched, pytest.raises(OutcomeUnknown):
        patched.setattr("kedge.threads.start", refuse)
        channel.pay(ONE)
    assert channel.pay(ONE)[0].settled


def test_a_check_that_hangs_ends_with_the_callers_patience(node, tmp_path, monkeypatch):
    monkeypatch.setattr("kedge.threads.start", lambda _: None)
    certificate, key = make_certificate(tmp_path, "bank")
    files = {"identity": tmp_path / "service.pem", "certificate": certificate, "key": key}
    client = Client([f"https://127.0.0.1:{node.server_port}"], timeout=0.1, patience=0, **files)
    with pytest.raises(Unavailable, match="did not answer"):
        client.recoveries()


def test_a_change_of_folder_does_not_lose_the_key(node, tmp_path, monkeypatch):
    make_certificate(tmp_path, "bank")
    monkeypatch.chdir(tmp_path)
    urls, keys = [f"https://127.0.0.1:{node.server_port}"], {"key": "bank.key"}
    client = Client(urls, identity="service.pem", certificate="bank.pem", patience=0, **keys)
    monkeypatch.chdir("/")
    node.script.append(SETTLED)
    assert client.channel("gw", sequence=0).pay(ONE)[0].settled


def test_a_request_in_doubt_stays_so_and_blocks_all_others(connect, node):
    channel = connect(SETTLED, HANG_UP, error(503, "recovering"), SETTLED, patience=0)
    channel.pay(OTHER)
    for payments in (ONE, OTHER, ONE, OTHER):
        with pytest.raises(OutcomeUnknown):
            channel.pay(payments)
    assert channel.pay(ONE)[0].settled
    assert node.seen[1:] == [node.seen[1]] * 3


def test_a_conflict_names_the_expected_number_and_is_not_retried(connect):
    with pytest.raises(SequenceConflict) as raised:
        connect(error(409, "sequence_conflict", expected=9)).pay(ONE)
    assert raised.value.expected == 9


def test_a_loss_names_the_last_seqno_kept_and_is_not_retried(connect):
    with pytest.raises(HistoryLost) as raised:
        connect(error(409, "history_lost", after=40, epoch=2)).pay(ONE)
    assert (raised.value.after, raised.value.epoch) == (40, 2)


def test_only_the_identity_in_the_file_is_trusted_and_the_file_is_read_again(connect, tmp_path):
    identity, _ = make_certificate(tmp_path, "retired")
    channel = connect(SETTLED, patience=0, identity=identity)
    with pytest.raises(OutcomeUnknown, match="CERTIFICATE_VERIFY_FAILED"):
        channel.pay(ONE)
    identity.write_bytes((tmp_path / "service.pem").read_bytes())
    assert channel.pay(ONE)[0].settled


def test_a_request_that_cannot_be_encoded_leaves_its_channel_free(connect):
    channel = connect(SETTLED)
    for amount, reference in [(Decimal(1), ""), (1, "\ud800")]:
        with pytest.raises((TypeError, ValueError)):
            channel.pay([Payment("A", "B", amount, "EUR", reference)])
    assert channel.pay(ONE)[0].settled


def test_the_answer_to_another_request_is_never_taken_for_this_ones(connect):
    channel = connect((200, SETTLED[1] | {"channel": "other", "sequence": 1}))
    with pytest.raises(OutcomeUnknown):
        channel.pay(ONE)


def test_a_web_server_at_a_nodes_address_halts_nobody(node, cluster, tmp_path):
    cluster.do("down")  # Or the keepers that its certificate names would show the way.
    keys = {"certificate": cluster.home / "operator.pem", "key": cluster.home / "operator.key"}
    urls, held = (
        [f"https://127.0.0.1:{node.server_port}"],
        shutil.copy(cluster.identity, tmp_path / "held"),
    )
    with Client(urls, identity=held, patience=0, **keys) as client, pytest.raises(Unavailable):
        client.recoveries()


def test_a_name_whose_first_address_is_dark_is_reached(connect, node, monkeypatch):
    with socket.create_server(("127.0.0.1", 0), backlog=0) as dark, socket.socket() as filler:
        filler.connect(dark.getsockname())  # A full queue drops what comes after.
        places = dark.getsockname(), node.server_address
        found = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", place) for place in places]
        monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: list(found))
        assert connect(SETTLED, patience=0).pay(ONE)[0].settled


def test_no_interrupt_of_a_check_makes_a_client_give_up_its_node(connect, node):
    def is_interrupted(client, at):
        lines = itertools.count()

        def trace(frame, event, _):
            if frame.f_code.co_name not in ("_check", "_collect", "start"):
                return None
            if event == "line" and "kedge" in frame.f_code.co_filename and next(lines) == at:
                raise KeyboardInterrupt
            return trace

        sys.settrace(trace)
        try:
            client.call("/v1/anything", {})
        except KeyboardInterrupt:
            return True
        finally:
            sys.settrace(None)
        return False

    for at in itertools.count():
        with connect(SETTLED, SETTLED)._client as client:
            was_interrupted = is_interrupted(client, at)
            assert client.call("/v1/anything", {}).status == 200
        if not was_interrupted:
            break
    assert at > 30
