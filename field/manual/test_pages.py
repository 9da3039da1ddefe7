"""What can be checked of the manual without a service."""

import functools
import os
import re
import subprocess

import pytest

from rigs.manual import DOCS, FENCED, ROOT, pages, prose
from rigs.service import kedge, program

each_page = pytest.mark.parametrize("page", pages(), ids=lambda page: str(page.relative_to(ROOT)))
BEFORE_GOING_LIVE = [
    "overview",
    *(f"operator/{name}" for name in ("setup", "approvals", "running", "disaster")),
]


def links(page):
    """Each link's file and anchor."""
    for target in re.findall(r"\]\(([^)\s]+)\)", prose(page)):
        if "://" not in target:
            path, _, anchor = target.partition("#")
            yield (page.parent / path).resolve() if path else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def words(*pages):
    return sum(len(page.read_text().split()) for page in pages)


@functools.cache
def help_of(*command):
    return subprocess.check_output([program(), *command, "--help"], text=True)


@each_page
def test_every_link_leads_somewhere(page):
    for file, anchor in links(page):
        assert file.exists(), file
        assert not anchor or anchor in anchors(file), f"{file}#{anchor}"


def test_every_page_can_be_reached_from_the_readme():
    reached, left = set(), [ROOT / "README.md"]
    while left:
        if (file := left.pop()) not in reached and file.is_relative_to(ROOT):
            reached.add(file)
            left += file.glob("*.md") if file.is_dir() else []
            left += [target for target, _ in links(file)] if file in pages() else []
    assert set(pages()) <= reached


def test_only_the_maintainers_pages_lead_to_the_journal():
    for page in pages()[1:]:
        assert page.parent.name == "maintainer" or "journal/" not in page.read_text(), page


def test_every_page_that_the_code_names_exists():
    folders = ["checker", "crates", "deploy", "examples", "field", "python", "scripts"]
    kinds = {".rs", ".py", ".toml", ".yml", ".service"}
    for file in (file for folder in folders for file in (ROOT / folder).rglob("*")):
        if file.suffix in kinds and "target" not in file.relative_to(ROOT).parts:
            for named in re.findall(r"\bdocs/[\w/-]+\.md", file.read_text()):
                assert (ROOT / named).exists(), f"{file} names {named}"


def test_the_manual_stays_short():
    assert words(*DOCS.rglob("*.md")) <= 45_000
    assert words(*(DOCS / f"{name}.md" for name in BEFORE_GOING_LIVE)) <= 4_000
    assert words(DOCS / "operator/disaster.md") <= 650


@each_page
def test_every_command_that_is_named_has_the_flags_that_it_is_given(page):
    shell = [fence[3] for fence in FENCED.finditer(page.read_text()) if fence[2] == "sh"]
    quoted = re.findall(r"`([^`\n]+)`", prose(page)) if page.parent.name != "formats" else []
    for text in shell + quoted:
        for line in re.findall(r"(?:^|&& |sudo )\s*kedge ([a-z][^\n|&#]*)", text, re.M):
            command = []
            for word in line.split():
                if "\nCommands:\n" not in help_of(*command) or not re.match("[a-z]", word):
                    break
                assert f"\n  {word} " in help_of(*command), line
                command.append(word)
            for flag in re.findall(r" (--[\w-]+)", line):
                assert re.search(rf" {flag}(?![\w-])", help_of(*command)), line


def test_the_generated_pages_are_current(tmp_path):
    environment = os.environ | {"KEDGE": str(program())}
    subprocess.run([ROOT / "scripts/write-reference", tmp_path], check=True, env=environment)
    made = list(tmp_path.iterdir())
    assert len(made) == 3
    for page in made:
        stored = DOCS / "reference" / page.name
        assert stored.read_text() == page.read_text(), "run scripts/write-reference"


@pytest.mark.parametrize(
    ("command", "table", "section"),
    [
        (["init", "--dir=unused"], "", "cluster.toml"),
        (["init", "--dir=unused"], "[[replicas]]", "cluster.toml"),
        (["node"], "", "node.toml"),
        (["recover"], "", "operator.toml"),
    ],
)
def test_every_setting_is_explained(tmp_path, command, table, section):
    """The refusal of an unknown setting lists those that are known."""
    (file := tmp_path / section).write_text(f"{table}\nunheard_of = 1\n")
    known = re.findall(r"`(\w+)`", kedge(*command, "--config", file).text.split("expected")[1])
    page = (DOCS / "reference/configuration.md").read_text()
    rows = re.findall(r"^\|([^|]*)\|", page.split(f"## `{section}`")[1].split("\n## ")[0], re.M)
    assert known and set(known) <= set(re.findall(r"`(\w+)`", " ".join(rows)))
