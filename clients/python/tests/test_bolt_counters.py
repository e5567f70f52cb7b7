"""A summary's counters give the query's net effect."""

from collections.abc import Iterator

import neo4j
import pytest
from cluster import Cluster
from test_bolt import connect

from branchgraph import Branch


@pytest.fixture
def session(cluster: Cluster, branch: Branch) -> Iterator[neo4j.Session]:
    with connect(cluster) as driver, driver.session(database=branch.name) as opened:
        yield opened


def counts(runner: neo4j.Session | neo4j.ManagedTransaction, text: str) -> dict[str, int]:
    counters = vars(runner.run(text).consume().counters)
    return {name: count for name, count in counters.items() if not name.startswith("_")}


def test_a_replaced_label_counts_as_removed(session: neo4j.Session) -> None:
    replaced = counts(session, "MATCH (n:Lake) REMOVE n:Lake SET n:Pond")
    assert replaced == {"labels_added": 1, "labels_removed": 1}
    assert counts(session, "MATCH (n:Pond) REMOVE n:Pond SET n:Pond") == {}
    assert counts(session, "MATCH (n:Pond) REMOVE n:Pond") == {"labels_removed": 1}
    assert counts(session, "MATCH (n {`~id`: 'b'}) SET n:Sea REMOVE n:Sea") == {}
    assert counts(session, "MATCH (n {`~id`: 'b'}) SET n:Sea") == {"labels_added": 1}


def test_only_the_changed_props_of_a_relationship_count(session: neo4j.Session) -> None:
    match = "MATCH ()-[r:flows_to]->() "
    assert counts(session, match + "SET r.km = 1, r.depth = 2, r.bed = 3") == {"properties_set": 3}
    assert counts(session, match + "SET r.km = 4") == {"properties_set": 1}
    assert counts(session, match + "REMOVE r.km, r.absent") == {"properties_set": 1}
    assert counts(session, match + "SET r.brief = 1 REMOVE r.brief") == {}


def test_indexes_count_if_they_come_or_go(session: neo4j.Session) -> None:
    create = "CREATE INDEX counted IF NOT EXISTS FOR (n:Counted) ON (n.code)"
    drop = "DROP INDEX counted IF EXISTS"
    lone = [counts(session, text) for text in (create, create, drop, drop)]
    managed = [session.execute_write(counts, text) for text in (create, create, drop, drop)]
    assert lone == managed == [{"indexes_added": 1}, {}, {"indexes_removed": 1}, {}]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the commit reads the links that it detaches"
)
def test_detached_relationships_count_as_deleted(session: neo4j.Session) -> None:
    deleted = counts(session, "MATCH (n:Reach) DETACH DELETE n")
    assert deleted == {"nodes_deleted": 1, "relationships_deleted": 2}
