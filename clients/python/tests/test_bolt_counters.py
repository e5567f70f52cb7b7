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


def counts(
    runner: neo4j.Session | neo4j.Transaction | neo4j.ManagedTransaction, text: str
) -> dict[str, int]:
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


def test_detached_relationships_count_as_deleted(session: neo4j.Session) -> None:
    deleted = counts(session, "MATCH (n:Reach) DETACH DELETE n")
    assert deleted == {"nodes_deleted": 1, "relationships_deleted": 2}


@pytest.mark.parametrize(
    ("text", "deleted"),
    [
        ("MATCH (w:Weir) DETACH DELETE w", 5),
        ("MATCH (w:Weir), (again:Weir) DETACH DELETE w, again", 5),
        ("MATCH (w:Weir {n: 1})-[r:to]->() DELETE r DETACH DELETE w", 4),
        ("MATCH (w:Weir {n: 1})-[r:to]->() DETACH DELETE w DELETE r", 4),
        ("MATCH (w:Weir {n: 1}), ()-[r:ends]->() DELETE r DETACH DELETE w", 5),
        ("MATCH (w:Weir {n: 2}) CREATE (w)-[:brief]->(w) DETACH DELETE w", 3),
        ("MATCH (w:Weir {n: 2})-[r]-() SET r.km = 1 DETACH DELETE w", 3),
        ("MATCH p = (:Sea)-->() DETACH DELETE p", 5),
    ],
)
def test_each_of_them_counts_once(session: neo4j.Session, text: str, deleted: int) -> None:
    graph = """CREATE (a:Weir {n: 1})-[:to]->(b:Weir {n: 2})-[:ends]->(:Sea)-[:rains]->(a),
        (a)-[:to]->(b), (a)-[:loop]->(a)"""
    with session.begin_transaction() as tx:
        counts(tx, graph)
        assert counts(tx, text)["relationships_deleted"] == deleted
        rest = counts(tx, "MATCH (w:Weir) DETACH DELETE w")
        assert rest.get("relationships_deleted", 0) == 5 - deleted
        tx.rollback()
    counts(session, graph)
    assert counts(session, text)["relationships_deleted"] == deleted


def test_a_hub_is_counted_and_deleted_though_it_gets_another_link(
    session: neo4j.Session, branch: Branch
) -> None:
    link = "MATCH (a:Lake), (h:Hub) UNWIND range(1, $links) AS i CREATE (a)-[:to]->(h)"
    branch.query("CREATE (:Hub {`~id`: 'hub'})")
    branch.query(link, {"links": 30_000})
    with session.begin_transaction() as tx:
        deleted = counts(tx, "MATCH (h {`~id`: 'hub'}) DETACH DELETE h")
        branch.query(link, {"links": 1})
    assert deleted == {"nodes_deleted": 1, "relationships_deleted": 30_000}
    assert list(branch.query("MATCH ()-[r:to]->() RETURN count(r)")) == [(0,)]
