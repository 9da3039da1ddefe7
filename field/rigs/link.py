"""A slow or long network path to one node.

Each link is a process of its own, with one thread. Threads of the test's interpreter would wait for
each other at every packet, and on a busy machine a link would then be far slower than it was told.
"""

import asyncio
import ctypes
import mmap
import os
import socket
import subprocess
import sys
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


def listen(port):
    listener = narrow_socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(("127.0.0.1", port))
    listener.listen()
    return listener


def hang_up(*ends):
    for end in ends:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


class Link(ctypes.Structure):
    """A proxy. In each direction its connections share `rate` bytes a second, unless that is 0, and
    every byte arrives `delay` seconds late. It counts `connections`, and bytes `moved` at a rate.

    The test and the link's process share these four. The node is called in this thread's network.
    """

    _fields_ = (
        ("rate", ctypes.c_double),
        ("delay", ctypes.c_double),
        ("moved", ctypes.c_uint64),
        ("connections", ctypes.c_uint64),
    )

    @classmethod
    def open(cls, listener, node_port):
        """Takes the listener over."""
        with listener, os.fdopen(os.memfd_create("link"), "r+b") as memory:
            memory.truncate(ctypes.sizeof(cls))
            link = cls.from_buffer(mmap.mmap(memory.fileno(), 0))
            files = listener.fileno(), memory.fileno()
            command = [sys.executable, "-I", "-S", __file__, *map(str, (*files, node_port))]
            link.process = subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=files)
        link.node_port = node_port
        return link

    def close(self):
        self.process.kill()
        self.process.communicate()


def open_link(port, node_port):
    return Link.open(listen(port), node_port)


class Wire:
    """One direction of a link."""

    def __init__(self, link):
        self.link, self.free_at = link, 0

    async def carry(self, source, sink):
        on_the_way = asyncio.Queue(64)
        delivery = asyncio.create_task(self._deliver(on_the_way, sink))
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := await asyncio.get_running_loop().sock_recv(source, 8192):
                sent = time.monotonic()
                if rate := self.link.rate:
                    self.link.moved += len(chunk)
                    sent = self.free_at = max(sent, self.free_at) + len(chunk) / rate
                await asyncio.sleep(sent - time.monotonic())
                await on_the_way.put((sent + self.link.delay, chunk))
        await on_the_way.put(None)
        await delivery
        hang_up(source, sink)

    @staticmethod
    async def _deliver(on_the_way, sink):
        while packet := await on_the_way.get():
            await asyncio.sleep(packet[0] - time.monotonic())
            with suppress(OSError):
                await asyncio.get_running_loop().sock_sendall(sink, packet[1])


async def serve(listener, link, node_port):
    loop, inward, outward = asyncio.get_running_loop(), Wire(link), Wire(link)

    async def connect(caller):
        with caller, suppress(OSError), narrow_socket() as node:
            await asyncio.sleep(2 * link.delay)  # TCP's own handshake
            node.setblocking(False)
            await loop.sock_connect(node, ("127.0.0.1", node_port))
            await asyncio.gather(inward.carry(caller, node), outward.carry(node, caller))

    loop.add_reader(sys.stdin, os._exit, 0)  # The test's process has gone.
    listener.setblocking(False)
    async with asyncio.TaskGroup() as connections:
        while True:
            caller, _ = await loop.sock_accept(listener)
            link.connections += 1
            connections.create_task(connect(caller))


if __name__ == "__main__":
    listener, memory, node_port = map(int, sys.argv[1:])
    link = Link.from_buffer(mmap.mmap(memory, 0))
    asyncio.run(serve(socket.socket(fileno=listener), link, node_port))
