"""The manual's pages, and a reader who types their commands."""

import os
import re
import shlex
import socket
import subprocess
import textwrap
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

from rigs.service import HUNG, LONG, expect, program, require, within

ROOT = Path(__file__).parents[2]
DOCS = ROOT / "docs"
FENCED = re.compile(r"^( *)```(\w*)\n(.*?)^\1```$", re.M | re.S)
# A block with one of these builds the program, or needs root on a real machine.
ELSEWHERE = re.compile(r"\b(cargo|scp|ssh|sudo|systemctl) ")

# These only look, and show how the nodes stand at that moment. A slow one is left out.
LOOKS = re.compile(r"kedge (status|recover .*--dry-run).*")


class Block(NamedTuple):
    """`shown` are the lines of the output that the page prints after it."""

    heading: str
    commands: str
    shown: list[str]


def pages():
    return [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted(DOCS.rglob("*.md"))]


def prose(page):
    return FENCED.sub("", page.read_text())


def blocks(page):
    """The shell blocks that can run on this machine."""
    text, found, end = page.read_text(), [], None
    for fence in FENCED.finditer(text):
        body = textwrap.dedent(fence[3])
        if fence[2] == "text" and end and not text[end : fence.start()].strip():
            found[-1].shown.extend(body.splitlines())
        end = None
        if fence[2] == "sh" and not ELSEWHERE.search(body):
            headings = re.findall(r"^#+ (.*)", FENCED.sub("", text[: fence.start()]), re.M)
            found.append(Block(headings[-1], body, []))
            end = fence.end()
    return found


def python_in(page):
    (code,) = (it[3] for it in FENCED.finditer((ROOT / page).read_text()) if it[2] == "python")
    return code


def is_in(shown, output):
    """`...` stands for any text, and any run of spaces for any other."""
    parts = (r"\s+".join(map(re.escape, part.split())) for part in shown.split("..."))
    return bool(re.search(".*".join(parts), output))


class Reader(ExitStack):
    """Types in one folder. `places` maps the manual's paths and addresses to the test's own."""

    def __init__(self, folder):
        super().__init__()
        self.dir, self.places, self.variables = folder, {}, {}
        (folder / "bin").mkdir()
        (folder / "bin/kedge").symlink_to(program())
        self.left = {}

    def do(self, page, heading=None, count=None):
        """Runs the page's next blocks: all, or those under a heading, or so many of them."""
        left = self.left.setdefault(page, blocks(ROOT / page))
        chosen = [block for block in left if heading in (None, block.heading)][:count]
        require(chosen, f"{page} has no block left under {heading}")
        for block in chosen:
            left.remove(block)
            self._run(block)

    def expect_done(self, pages):
        for page in pages:
            left = self.left.get(page, blocks(ROOT / page))
            expect(not left, f"each block of {page} to have run", left)

    def _placed(self, text):
        for place, own in self.places.items():
            text = text.replace(place, str(own))
        return text

    def _run(self, block):
        commands = self._placed(block.commands).strip()
        path = f"{self.dir / 'bin'}:{os.environ['PATH']}"
        options = {"cwd": self.dir, "env": os.environ | self.variables | {"PATH": path}}
        options |= {"stdin": subprocess.DEVNULL, "stderr": subprocess.STDOUT}
        shell = ["bash", "-euo", "pipefail", "-c"]
        if commands.endswith("&"):
            self._keep(subprocess.Popen([*shell, f"exec {commands[:-1]}"], **options))
            return
        runs, shown = [], list(map(self._placed, block.shown))

        def is_as_shown():
            runs.append(subprocess.run([*shell, commands], text=True, timeout=HUNG, **options))
            return runs[-1].returncode == 0 and all(is_in(it, runs[-1].stdout) for it in shown)

        options["stdout"] = subprocess.PIPE
        is_right = within(LONG if LOOKS.fullmatch(commands) else 0, is_as_shown)
        expect(is_right, f"this to succeed and show {shown}:\n{commands}\n", runs[-1].stdout)

    def _keep(self, process):
        """It runs until the reader is closed. One that listens is waited for."""
        self.callback(process.wait, HUNG)
        self.callback(process.kill)
        words = shlex.split(process.args[-1])
        if "--listen" in words:
            host, port = words[words.index("--listen") + 1].split(":")

            def listens():
                with socket.socket() as probe:
                    return probe.connect_ex((host, int(port))) == 0

            require(within(LONG, listens), f"nothing listens for {words}")
