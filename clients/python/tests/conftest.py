import shutil
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import Cluster

from branchgraph import Branch, Database


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    started = Cluster(tmp_path_factory.mktemp("nodes") / "cluster")
    yield started
    started.down()
    shutil.rmtree(Path("/dev/shm", (started.folder / "run/memory").read_text()))
    shutil.rmtree(started.folder)


@pytest.fixture
def db(cluster: Cluster) -> Iterator[Database]:
    with cluster.connect() as database:
        yield database


@pytest.fixture
def branch(db: Database) -> Branch:
    """A branch of the test's own, on which root contains "a", and "a" flows to "b"."""
    fork = db.branch("main").fork(uuid.uuid4().hex)
    with fork.transaction("strong") as tx:
        tx.create("a", type="Reach", props={"flow": 1})
        tx.create("b", type="Lake")
        tx.link("root", "contains", "a", key="k")
        tx.link("a", "flows_to", "b", key="k")
    return fork
