import uuid
from collections.abc import Iterator

import pytest
from cluster import Cluster

from branchgraph import Branch, Database


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("nodes") / "cluster") as started:
        yield started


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
