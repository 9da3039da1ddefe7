"""Run by test_network.py: three stand-in nodes, and what they hear under a one-way cut.

A node connects to the port that it reads on standard input, and prints what it then hears.
"""

import json
import socket
import subprocess
import sys
import threading
from pathlib import Path

from kedge_checker.faults import network, sandbox
from kedge_checker.faults.cluster import Cluster


def node(port):
    def greet(listener):
        while True:
            held.append(listener.accept()[0])
            held[-1].sendall(b"hello")

    held = []
    listener = socket.create_server(("127.0.0.1", port))
    threading.Thread(target=greet, args=[listener], daemon=True).start()
    print("ready", flush=True)
    for line in sys.stdin:
        other, patience = map(int, line.split())
        with socket.create_connection(("127.0.0.1", other), timeout=patience) as connection:
            try:
                print(connection.recv(5).decode(), flush=True)
            except TimeoutError:
                print("silence", flush=True)


def main(home):
    if why := sandbox.enter():
        return {"skipped": why}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    ports = (7001, 7002, 7003)
    nodes = {
        p: subprocess.Popen([sys.executable, __file__, home / f"{p}/node.toml", str(p)], **pipes)
        for p in ports
    }
    listed = [
        {"name": str(p), "role": "replica", "url": f"https://127.0.0.1:{p}"}
        | {"data": f"{home}/{p}/data"}
        for p, process in nodes.items()
        if process.stdout.readline()
    ]
    (home / "cluster.json").write_text(json.dumps({"nodes": listed}))
    cluster = Cluster(None, home)

    def hears(port, other, patience=60):
        print(other, patience, file=nodes[port].stdin)
        return nodes[port].stdout.readline().strip()

    with network.partition(cluster, network.one_way(cluster.nodes[:1], cluster.nodes[1:2])):
        heard = [hears(7002, 7001, patience=1), hears(7001, 7002), hears(7003, 7001)]
    return {"heard": [*heard, hears(7002, 7001)]}


if __name__ == "__main__":
    if len(sys.argv) > 2:
        node(int(sys.argv[2]))
    else:
        print(json.dumps(main(Path(sys.argv[1]))))
