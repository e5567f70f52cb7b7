import re

import pytest
from cluster import LAUNCHER, Cluster

from branchgraph import Database


def test_the_manuals_example_runs(
    cluster: Cluster, db: Database, monkeypatch: pytest.MonkeyPatch
) -> None:
    page = (LAUNCHER.parent / "docs" / "clients.md").read_text()
    (example,) = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    monkeypatch.setenv("BRANCHGRAPH_CONFIG", str(cluster.config))
    exec(example, {})
    assert db.branch("flood").parent == "main"
    with db.branch("main").transaction() as tx:  # The other tests fork an empty main.
        (link,) = tx.links_to("gauge/1")
        tx.unlink(link.source, link.type, link.target, link.key)
        tx.delete("gauge/1")
