"""Neo4j's own driver, and bare sockets, against the nodes' Bolt port."""

import datetime
import json
import math
import os
import signal
import socket
import ssl
import struct
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

import neo4j
import pytest
from cluster import Cluster, eventually
from neo4j import exceptions
from neo4j._conf import RoutingConfig

from branchgraph import Branch
from branchgraph._socket import forget_tls_errors

HANDSHAKE = bytes.fromhex("6060b017 00000405 00000000 00000000 00000000")
SUCCESS, IGNORED, FAILURE = 0x70, 0x7E, 0x7F
RESET = b"\xb0\x0f"
ENDLESS = "UNWIND range(1, 2000000000) AS i UNWIND range(1, i) AS j RETURN count(*)"
BEYOND_BUFFERS = 16 << 20
PULL = b"\xb1\x3f\xa1\x81n\xff"


def config(cluster: Cluster) -> Any:
    return json.loads((cluster.folder / "client.json").read_text())


def address(cluster: Cluster, node: int = 0) -> tuple[str, int]:
    host, port = config(cluster)["nodes"][node].split(":")
    return host, int(port) + 3


def tls(cluster: Cluster) -> ssl.SSLContext | None:
    ca = config(cluster).get("ca")
    return ssl.create_default_context(cadata=ca) if ca else None


def connect(
    cluster: Cluster, auth: Any = None, scheme: str = "neo4j", node: int = 0, **options: Any
) -> neo4j.Driver:
    host, port = address(cluster, node)
    auth = auth or neo4j.bearer_auth(config(cluster)["token"])
    return neo4j.GraphDatabase.driver(
        f"{scheme}://{host}:{port}", auth=auth, ssl_context=tls(cluster), **options
    )


@pytest.fixture
def driver(cluster: Cluster) -> Iterator[neo4j.Driver]:
    with connect(cluster) as connected:
        yield connected


@pytest.fixture
def session(driver: neo4j.Driver, branch: Branch) -> Iterator[neo4j.Session]:
    with driver.session(database=branch.name) as opened:
        yield opened


def value(session: neo4j.Session | neo4j.Transaction, text: Any, **parameters: Any) -> Any:
    return session.run(text, parameters).single(strict=True)[0]


def flow(branch: Branch) -> Any:
    return next(iter(branch.query("MATCH (r:Reach) RETURN r.flow")))[0]


needs_javascript = pytest.mark.skipif(
    "NODE_PATH" not in os.environ, reason="./test installs the driver with npm"
)


@needs_javascript
@pytest.mark.parametrize(
    ("call", "printed"),
    [("executeQuery", "2 sent\n"), ("beginTransaction", "failed\n1 sent\n")],
)
def test_each_commit_that_the_javascript_driver_sends_acts_once_though_a_reply_is_lost(
    cluster: Cluster, branch: Branch, call: str, printed: str
) -> None:
    """`executeQuery` sends its work again as a new transaction, as the manual warns."""
    host, port = address(cluster)
    given = {"host": host, "port": port, "token": config(cluster)["token"], "database": branch.name}
    program = ["node", str(Path(__file__).with_name("bolt_lost_commit.cjs")), call]
    assert subprocess.check_output(program, input=json.dumps(given), text=True) == printed
    assert flow(branch) == 1 + int(printed.split()[-2])


@needs_javascript
def test_the_javascript_driver(cluster: Cluster, branch: Branch, tmp_path: Path) -> None:
    host, port = address(cluster)
    authority = tmp_path / "ca.pem"
    authority.write_text(config(cluster).get("ca") or "")
    url = f"{'neo4j+s' if tls(cluster) else 'neo4j'}://{host}:{port}"
    printed = subprocess.check_output(
        ["node", Path(__file__).with_name("bolt_driver.cjs")],
        input=json.dumps({"url": url, "token": config(cluster)["token"], "database": branch.name}),
        env={**os.environ, "NODE_EXTRA_CA_CERTS": str(authority)},
        text=True,
    )
    assert printed == "passed\n"


def test_a_token_signs_in_as_bearer_or_password(cluster: Cluster, driver: neo4j.Driver) -> None:
    assert driver.get_server_info().agent.startswith("Branchgraph/")
    with connect(cluster, ("anyone", config(cluster)["token"]), "bolt") as direct:
        assert direct.execute_query("RETURN 1").summary.database == "main"
    with connect(cluster, ("anyone", "wrong")) as stranger, pytest.raises(exceptions.AuthError):
        stranger.verify_connectivity()


def test_a_routing_driver_verifies_a_token(cluster: Cluster, driver: neo4j.Driver) -> None:
    assert driver.verify_authentication()
    assert not driver.verify_authentication(neo4j.bearer_auth("wrong"))
    with pytest.raises(exceptions.ClientError, match="no branch 'system'"):
        driver.execute_query("RETURN 1", database_="system")


def test_a_transaction_leaves_many_long_results_unread(session: neo4j.Session) -> None:
    with session.begin_transaction() as tx:
        results = [tx.run("UNWIND range(0, 1000) AS i RETURN i + $n", n=n) for n in range(150)]
        assert [result.value()[-1] for result in results] == list(range(1000, 1150))


def test_work_that_a_rebase_interrupts_is_repeated(session: neo4j.Session, branch: Branch) -> None:
    rebases = [branch.rebase]

    def raise_flow(tx: neo4j.ManagedTransaction) -> None:
        tx.run("MATCH (r:Reach) SET r.flow = r.flow + 1").consume()
        if rebases:
            rebases.pop()()

    move_parent(branch)
    session.execute_write(raise_flow)
    assert value(session, "MATCH (r:Reach) RETURN r.flow") == 2


def test_lone_queries_beside_rebases_act_once(session: neo4j.Session, branch: Branch) -> None:
    def rebase_often() -> None:
        current = branch
        for _ in range(10):
            move_parent(current)
            current = current.rebase()

    expected = 1
    with ThreadPoolExecutor(1) as pool:
        rebasing = pool.submit(rebase_often)
        while not rebasing.done():
            expected += 1
            text = "MATCH (r {`~id`: 'a'}) SET r.flow = r.flow + 1 RETURN r.flow"
            assert value(session, text) == expected
        rebasing.result()


def move_parent(branch: Branch) -> None:
    """Without changing it, since other tests fork it too."""
    assert branch.parent
    branch._database.branch(branch.parent).run(lambda tx: tx.set("root", {"rebased": None}))


def test_tls_and_the_loss_of_a_node(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Python's `ssl` can report one connection's error on the thread's others, as the manual says.

    One driver has the manual's settings against that, and the other an `ssl` that is mended.
    A third has been idle for so long that it has forgotten its table, and needs its resolver.
    """
    # Otherwise a slow machine would make all three forget theirs.
    monkeypatch.setattr(RoutingConfig, "routing_table_purge_delay", math.inf)
    close = ssl.SSLSocket.close

    def close_without_trace(broken: ssl.SSLSocket) -> None:
        close(broken)
        forget_tls_errors()

    def count_dams(driver: neo4j.Driver) -> list[int]:
        text = "MATCH (d:Dam) RETURN d"
        return [len(driver.execute_query(text, database_="main").records) for _ in range(5)]

    with (
        Cluster(tmp_path / "secure", "--node-option=--tls") as secure,
        connect(
            secure, liveness_check_timeout=0, resolver=partial(resolve_to_all, secure)
        ) as checking,
        connect(secure) as plain,
        connect(secure, resolver=partial(resolve_to_all, secure)) as idle,
    ):
        assert tls(secure)
        plain.execute_query("CREATE (:Dam)", database_="main")
        for driver in (idle, checking, plain):
            use_every_node(secure, driver)
        secure.signal(signal.SIGKILL, 0)
        secure.await_exit(0)
        with monkeypatch.context() as mended:
            mended.setattr(ssl.SSLSocket, "close", close_without_trace)
            assert count_dams(plain) == [1] * 5
        assert count_dams(checking) == [1] * 5
        monkeypatch.setattr(RoutingConfig, "routing_table_purge_delay", -math.inf)
        assert count_dams(idle) == [1] * 5
        with (
            pytest.raises(exceptions.ServiceUnavailable),
            plain.session(database="main") as lost,
        ):
            lost.run("RETURN 1")


def test_tls_keeps_a_dead_nodes_error_from_a_default_drivers_other_connections(
    tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    with Cluster(tmp_path / "secure", "--node-option=--tls") as secure, ExitStack() as stack:
        drivers = [stack.enter_context(connect(secure, None, "bolt", node)) for node in (0, 1)]
        dead, live = (stack.enter_context(each.session(database="main")) for each in drivers)
        assert value(dead, "RETURN 1") == value(live, "RETURN 1") == 1
        probes = [stack.enter_context(tls_socket(secure, node)) for node in (0, 1)]
        secure.signal(signal.SIGKILL, 0)
        secure.await_exit(0)
        spreads = stack.enter_context(ThreadPoolExecutor(1)).submit(error_spreads, *probes).result()
        request.applymarker(
            pytest.mark.xfail(
                spreads, strict=True, raises=exceptions.ServiceUnavailable, reason="a bug in ssl"
            )
        )
        with pytest.raises(exceptions.ServiceUnavailable):
            value(dead, "RETURN $x", x=bytes(BEYOND_BUFFERS))
        # Only a read that has to wait meets the error.
        with pytest.raises(exceptions.Neo4jError):
            value(live, neo4j.Query(ENDLESS, timeout=3))


def resolve_to_all(cluster: Cluster, wanted: tuple[str, int]) -> list[tuple[str, int]]:
    nodes = [address(cluster, node) for node in range(len(cluster.nodes))]
    return nodes if wanted == nodes[0] else [wanted]


def tls_socket(cluster: Cluster, node: int) -> socket.socket:
    context, target = tls(cluster), address(cluster, node)
    assert context
    opened = context.wrap_socket(socket.create_connection(target), server_hostname=target[0])
    opened.sendall(HANDSHAKE)
    assert opened.recv(4)  # A session ticket that is still unread would clear the error.
    return opened


def error_spreads(dead: socket.socket, live: socket.socket) -> bool:
    """Whether this Python has CPython's issue 148594."""
    with suppress(OSError):
        dead.sendall(bytes(BEYOND_BUFFERS))
    live.setblocking(False)
    with pytest.raises(OSError) as raised:
        live.recv(1)
    return not isinstance(raised.value, ssl.SSLWantReadError)


def use_every_node(cluster: Cluster, driver: neo4j.Driver) -> None:
    used = set()

    def use_another() -> None:
        used.add(driver.execute_query("RETURN 1", database_="main").summary.server.address)
        assert len(used) == len(cluster.nodes)

    eventually(use_another, AssertionError)


def test_values_come_back_as_they_were_sent(session: neo4j.Session) -> None:
    edges = [sign * 2**bits + by for bits in (4, 7, 15, 31) for sign in (1, -1) for by in (-1, 0)]
    sizes = [0, 15, 16, 255, 256, 65_535, 65_536]
    sent: list[Any] = [
        *(None, True, False, -0.5, math.inf, 2**63 - 1, -(2**63), "río 🌊\0", edges),
        *(["x" * size, b"\xff" * size, [1] * size] for size in sizes),
        *({str(i): {} for i in range(size)} for size in sizes[:5]),
    ]
    for each in sent:
        assert value(session, "RETURN $x", x=each) == each


def test_nodes_relationships_and_paths(session: neo4j.Session) -> None:
    row = session.run("MATCH p = (b:Lake)<-[f]-(a)<--() RETURN a, f, elementId(f) AS id, p").single(
        strict=True
    )
    assert (row["a"].element_id, row["a"].labels, dict(row["a"])) == ("a", {"Reach"}, {"flow": 1})
    assert (row["f"].type, row["f"].element_id) == ("flows_to", row["id"])
    assert [node.element_id for node in row["p"].nodes] == ["b", "a", "root"]
    assert [link.start_node.element_id for link in row["p"]] == ["a", "root"]


def test_transactions_commit_or_leave_nothing(session: neo4j.Session, branch: Branch) -> None:
    with session.begin_transaction() as tx:
        tx.run("MATCH (r:Reach) SET r.flow = 2")
        assert (value(tx, "MATCH (r:Reach) RETURN r.flow"), flow(branch)) == (2, 1)
        tx.rollback()
    with pytest.raises(exceptions.ClientError, match="line 1"), session.begin_transaction() as tx:
        tx.run("MATCH (r:Reach) SET r.flow = 3")
        tx.run("RETURN 1 / 0").consume()
    assert flow(branch) == 1
    session.execute_write(lambda tx: tx.run("MATCH (r:Reach) SET r.flow = 4").consume())
    assert flow(branch) == 4


def test_a_summary_counts_the_changes(session: neo4j.Session) -> None:
    made = session.run("CREATE (:Dam {height: 3})-[:on]->()").consume().counters
    assert (made.nodes_created, made.relationships_created, made.properties_set) == (2, 1, 1)
    assert not session.run("MERGE (:Dam {height: 3})").consume().counters.contains_updates


def test_rival_writers_lose_no_update(driver: neo4j.Driver, branch: Branch) -> None:
    def add(_: int) -> None:
        with driver.session(database=branch.name) as session:
            session.run("MATCH (r {`~id`: 'a'}) SET r.flow = r.flow + 1").consume()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add, range(80)))
    assert flow(branch) == 81


def test_a_conflict_is_transient_unless_the_transaction_is_weak(
    session: neo4j.Session, branch: Branch
) -> None:
    def race(isolation: str) -> None:
        with session.begin_transaction(metadata={"isolation": isolation}) as tx:
            tx.run("MATCH (r:Reach) SET r.flow = 10").consume()
            branch.query("MATCH (r:Reach) SET r.flow = r.flow + 1")

    with pytest.raises(exceptions.TransientError):
        race("strong")
    assert value(session, "MATCH (r:Reach) RETURN r.flow") == 2
    race("weak")
    assert flow(branch) == 10


def test_a_database_names_a_branch_or_its_past(driver: neo4j.Driver, branch: Branch) -> None:
    stamp = branch.query("MATCH (r:Reach) SET r.flow = 2").stamp
    branch.query("MATCH (r:Reach) SET r.flow = 3")
    with driver.session(database=f"{branch.name}@{stamp}") as past:
        assert value(past, "MATCH (r:Reach) RETURN r.flow") == 2
    with pytest.raises(exceptions.ClientError, match="DatabaseNotFound"):
        driver.execute_query("RETURN 1", database_="no such branch")


def test_long_results_stream_and_can_be_left(session: neo4j.Session) -> None:
    numbers = "UNWIND range(1, $n) AS i RETURN i"
    with session.begin_transaction() as tx:
        endless = tx.run(numbers, n=2 * 10**9)
        assert sum(row[0] for row in tx.run(numbers, n=100_000)) == 5_000_050_000
        assert [row[0] for row in endless.fetch(1500)] == list(range(1, 1501))
    assert session.run(numbers, n=2 * 10**9).consume().query_type == "r"


def test_a_reader_cannot_write_and_a_revoked_token_cannot_read(cluster: Cluster) -> None:
    token = cluster.ask("token", "create", "guest", "--role", "reader")
    with connect(cluster, neo4j.bearer_auth(token["secret"]), "bolt") as guest:
        with pytest.raises(exceptions.Forbidden):
            guest.execute_query("CREATE ()")
        cluster.ask("token", "revoke", token["id"])
        with pytest.raises(exceptions.AuthError):
            guest.execute_query("RETURN 1")


def test_errors_have_their_class_and_leave_the_session_usable(session: neo4j.Session) -> None:
    with pytest.raises(exceptions.CypherSyntaxError, match="line 1, column 8"):
        value(session, "RETURN nothing")
    with pytest.raises(exceptions.ClientError, match="dates"):
        value(session, "RETURN $day", day=datetime.date(2030, 1, 1))
    with pytest.raises(exceptions.ClientError, match="may only read"):
        session.execute_read(lambda tx: tx.run("CREATE ()").consume())
    with pytest.raises(exceptions.ClientError, match="TimedOut"):
        value(session, neo4j.Query(ENDLESS, timeout=0.2))
    assert value(session, "RETURN 1") == 1


def test_an_index_serves_drivers_and_forks(session: neo4j.Session, branch: Branch) -> None:
    session.run("CREATE INDEX by_gauge FOR (g:Gauge) ON (g.serial)").consume()
    fork = branch.fork(branch.name + "-fork")
    fork.query("UNWIND range(1, 100) AS i CREATE (:Gauge {serial: i})")
    search = "MATCH (g:Gauge) WHERE 7 <= g.serial < 9 RETURN sum(g.serial)"
    assert "by_gauge" in [row[0] for row in fork.query("SHOW INDEXES")]
    assert list(fork.query(search)) == [(15,)]
    assert session.run("EXPLAIN " + search).value("step")[0] == "IndexSeek"
    session.run("DROP INDEX by_gauge").consume()


def index_names(branch: Branch) -> list[str]:
    return [row[0] for row in branch.query("SHOW INDEXES")]


def test_an_index_command_whose_reply_is_lost_may_be_repeated(
    session: neo4j.Session, branch: Branch
) -> None:
    def lose_first_reply(tx: neo4j.ManagedTransaction, command: str, losses: list[int]) -> None:
        tx.run(command).consume()
        if losses and losses.pop():
            raise exceptions.SessionExpired("the connection broke")

    session.execute_write(lose_first_reply, "CREATE INDEX lost FOR (r:Lost) ON (r.code)", [1])
    assert "lost" in index_names(branch)
    session.execute_write(lose_first_reply, "DROP INDEX lost", [1])
    assert "lost" not in index_names(branch)
    with pytest.raises(exceptions.ClientError, match="no index"):
        session.execute_write(lose_first_reply, "DROP INDEX lost", [])


def test_a_conflict_after_an_index_command_has_acted_is_not_repeated(
    session: neo4j.Session, branch: Branch
) -> None:
    tx = session.begin_transaction()
    tx.run("CREATE INDEX mixed FOR (r:Mixed) ON (r.code)")
    tx.run("MATCH (r:Reach) SET r.flow = r.flow * 2").consume()
    branch.query("MATCH (r:Reach) SET r.flow = 5")
    with pytest.raises(exceptions.DatabaseError, match="index commands have acted"):
        tx.commit()
    assert flow(branch) == 5
    branch.query("DROP INDEX mixed")


class Bare:
    """A connection that sends whatever it is given."""

    def __init__(self, cluster: Cluster, hello: bytes = b"\xa0") -> None:
        self.socket = socket.create_connection(address(cluster), timeout=120)
        self.stream = self.socket.makefile("rb")
        self.socket.sendall(HANDSHAKE)
        assert self.stream.read(4) == b"\0\0\4\5"
        assert self.ask(b"\xb1\x01" + hello) == SUCCESS

    def send(self, *messages: bytes) -> None:
        chunks = []
        for message in messages:
            chunks += [message[at : at + 60_000] for at in range(0, len(message), 60_000)] + [b""]
        self.socket.sendall(b"".join(struct.pack(">H", len(chunk)) + chunk for chunk in chunks))

    def answer(self) -> int:
        """The tag of the next message."""
        message = b""
        while (size := struct.unpack(">H", self.stream.read(2))[0]) or not message:
            message += self.stream.read(size)
        self.last_answer = message
        return message[1]

    def ask(self, message: bytes) -> int:
        self.send(message)
        return self.answer()


def packed(text: str) -> bytes:
    return b"\xd1" + struct.pack(">H", len(text)) + text.encode()


def run(text: str, x: bytes = b"\1") -> bytes:
    return b"\xb3\x10" + packed(text) + b"\xa1\x81x" + x + b"\xa1\x8atx_timeout\0"


@pytest.fixture
def stranger(cluster: Cluster) -> Iterator[Bare]:
    connection = Bare(cluster)
    with connection.socket, connection.stream:
        yield connection


@pytest.fixture
def bare(cluster: Cluster, stranger: Bare) -> Bare:
    assert (
        stranger.ask(b"\xb1\x6a\xa1\x8bcredentials" + packed(config(cluster)["token"])) == SUCCESS
    )
    return stranger


def test_a_query_before_signing_in_ends_the_connection(stranger: Bare) -> None:
    assert stranger.ask(run("RETURN 1")) == FAILURE
    assert stranger.stream.read(1) == b""


def test_malformed_and_vast_messages_are_refused(bare: Bare) -> None:
    parameters = [
        b"\x91" * 100_000 + b"\1",
        b"\xd6\xff\xff\xff\xff",
        b"\xd2\xff\xff\xff\xff",
        b"\x82\xc3\x28",
        b"\xa1\1\1",
        b"\xc7",
        b"\xce" + struct.pack(">I", 65 << 20) + bytes(65 << 20),
    ]
    for message in [
        b"\1",
        b"\xb0\x55",
        b"\xb0\x10",
        PULL,
        *(run("RETURN $x", x) for x in parameters),
    ]:
        assert [bare.ask(each) for each in (message, PULL, RESET)] == [FAILURE, IGNORED, SUCCESS]
    assert bare.ask(run("RETURN $x")) == SUCCESS


def test_a_reset_ends_a_running_query(bare: Bare) -> None:
    for pause in (0, 0.001, 0.003, 0.3):
        bare.send(run(ENDLESS))
        time.sleep(pause)
        assert bare.ask(RESET) in (FAILURE, IGNORED)
        assert bare.answer() == SUCCESS
