"""Follows the manual's pages as a reader would, on clusters of their own."""

import json
import os
import re
import signal
import subprocess
from collections.abc import Iterable, Iterator
from multiprocessing.pool import Pool
from pathlib import Path
from typing import Any

import pytest
from cluster import LAUNCHER, eventually, free_ports
from reading import props

from branchgraph import Branch

ROOT = LAUNCHER.parent
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*/*.md")])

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
        script = script.replace("branchgraph up", f"branchgraph up --port {free_ports()}")
        subprocess.run(["bash", "-ec", script], check=True)
        for name, value in re.findall(r"^export (\w+)=(\S+)", script, re.M):
            self._patch.setenv(name, value)


@pytest.fixture
def reader(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str]
) -> Iterator[Reader]:
    monkeypatch.chdir(tmp_path)
    monkeypatch.syspath_prepend(tmp_path)  # As an interpreter has it.
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))
    monkeypatch.delenv("BRANCHGRAPH_CONFIG", raising=False)
    os.symlink(LAUNCHER, "branchgraph")
    os.symlink(ROOT / "docs", "docs")
    yield Reader(monkeypatch, capfd)
    for spec in tmp_path.glob("**/cluster.json"):
        subprocess.run([LAUNCHER, "down", "--dir", spec.parent], check=True)


def test_the_tutorial_while_a_node_dies_under_its_pool(
    reader: Reader, monkeypatch: pytest.MonkeyPatch
) -> None:
    killed = []

    def starmap(pool: Pool, route: Any, tasks: Iterable[tuple[Branch, int]]) -> Any:
        """Kills the node that leads a scenario, amid others and before the last has begun."""
        up = json.loads(subprocess.check_output([LAUNCHER, "up", "--dir", "data/lab", "--json"]))
        pids = {node["address"]: node["pid"] for node in up["nodes"]}
        *earlier, last = tasks
        results = pool.starmap_async(route, earlier, chunksize=1)
        watched = earlier[20][0]

        def has_begun() -> None:
            assert results.ready() or "flow_0" in props(watched, "1440477")

        eventually(has_begun, AssertionError)
        killed.append(pids[watched._route.hint])
        os.kill(killed[0], signal.SIGKILL)
        return [*results.get(), pool.apply(route, last)]

    monkeypatch.setattr(Pool, "starmap", starmap)
    reader.follow("docs/guide/tutorial.md")
    assert killed


def test_the_readme_and_then_the_clients_page(reader: Reader) -> None:
    reader.follow("README.md")
    reader.follow("docs/reference/clients.md")


def test_the_page_on_queries(reader: Reader) -> None:
    reader.follow("docs/guide/queries.md")


def test_the_page_on_sharing(reader: Reader) -> None:
    reader.follow("docs/guide/sharing.md")


def test_the_page_on_tables(reader: Reader) -> None:
    reader.follow("docs/guide/tables.md")


def test_the_page_on_files(reader: Reader) -> None:
    reader.follow("docs/guide/files.md")


def test_the_page_on_history(reader: Reader) -> None:
    reader.follow("docs/guide/history.md")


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
