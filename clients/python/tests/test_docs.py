"""Follows the manual's pages as a reader would, on clusters of their own."""

import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from cluster import LAUNCHER, NODES, free_ports

ROOT = LAUNCHER.parent
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])

# These would change the machine or run this test again; the Java tests run the demo.
NOT_RUN = re.compile(r"^(pip |mvn |export PYTHONPATH|\./branchgraph demo|\./test).*$", re.M)


class Reader:
    """Runs shell and Python blocks, and compares a text block with what the last one printed."""

    def __init__(self, patch: pytest.MonkeyPatch, capture: pytest.CaptureFixture[str]) -> None:
        self._patch = patch
        self._capture = capture
        self._variables: dict[str, Any] = {}

    def follow(self, page: str) -> None:
        printed = ""
        for language, block in re.findall(r"```(\w+)\n(.*?)```", (ROOT / page).read_text(), re.S):
            if language == "sh":
                self.shell(block)
            elif language == "python":
                exec(block, self._variables)
            elif language == "text":
                assert _lines(printed) == _lines(block)
            printed = self._capture.readouterr().out

    def shell(self, script: str) -> None:
        script = re.sub(r" --port \d+", "", NOT_RUN.sub("", script))
        script = script.replace("branchgraph up", f"branchgraph up --port {free_ports(10 * NODES)}")
        subprocess.run(["bash", "-ec", script], check=True)
        for name, value in re.findall(r"^export (\w+)=(\S+)", script, re.M):
            self._patch.setenv(name, value)


@pytest.fixture
def reader(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str]
) -> Iterator[Reader]:
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.delenv("BRANCHGRAPH_CONFIG", raising=False)
    os.symlink(LAUNCHER, "branchgraph")
    yield Reader(monkeypatch, capfd)
    for spec in tmp_path.glob("**/cluster.json"):
        subprocess.run([LAUNCHER, "down", "--dir", spec.parent], check=True)


def test_the_tutorial(reader: Reader) -> None:
    reader.follow("docs/tutorial.md")


def test_the_readme_and_then_the_clients_page(reader: Reader) -> None:
    reader.follow("README.md")
    reader.follow("docs/clients.md")


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_links_lead_somewhere(page: Path) -> None:
    for path, anchor in re.findall(r"\]\((?!http)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists(), path
        if anchor:
            headings = re.findall(r"^#+ (.*)", target.read_text().lower(), re.M)
            assert anchor in [re.sub(r"[^\w -]", "", h).replace(" ", "-") for h in headings]


def _lines(text: str) -> list[str]:
    return [line.rstrip() for line in text.splitlines()]
