"""A slow or long network path to one node."""

import queue
import socket
import threading
import time
from contextlib import suppress


def spawn(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def narrow_socket():
    """With ordinary packets and buffers. Loopback's own would swallow megabytes at once."""
    end = socket.socket()
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * 1024)
    return end


class Link:
    """A proxy. In each direction its connections share `rate` bytes a second, and every byte
    arrives `delay` seconds late."""

    def __init__(self, port, node_port):
        self.rate, self.delay, self.moved, self.node_port = None, 0, 0, node_port
        self.listener = narrow_socket()
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.listener.bind(("127.0.0.1", port))
        self.listener.listen()
        self.inward, self.outward = threading.Lock(), threading.Lock()
        spawn(self._accept)

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def _accept(self):
        with suppress(OSError):
            while caller := self.listener.accept()[0]:
                spawn(self._serve, caller)

    def _serve(self, caller):
        with caller, suppress(OSError), narrow_socket() as node:
            time.sleep(2 * self.delay)  # TCP's own handshake
            node.connect(("127.0.0.1", self.node_port))
            back = spawn(self._carry, node, caller, self.outward)
            self._carry(caller, node, self.inward)
            back.join()

    def _carry(self, source, sink, wire):
        on_the_way = queue.Queue(64)
        delivery = spawn(self._deliver, on_the_way, sink)
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(8192):
                if rate := self.rate:
                    with wire:
                        self.moved += len(chunk)
                        time.sleep(len(chunk) / rate)
                on_the_way.put((time.monotonic() + self.delay, chunk))
        on_the_way.put(None)
        delivery.join()
        self.hang_up(source, sink)

    @staticmethod
    def hang_up(*ends):
        for end in ends:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    @staticmethod
    def _deliver(on_the_way, sink):
        for due, chunk in iter(on_the_way.get, None):
            time.sleep(max(0, due - time.monotonic()))
            with suppress(OSError):
                sink.sendall(chunk)
