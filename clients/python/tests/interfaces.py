"""The Python client, the Java client and a Bolt driver, each behind the same few calls.

None of them retries, renews or routes anything here. That is what the scenarios test.
"""

import json
import subprocess
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from itertools import islice
from pathlib import Path
from typing import Any

import neo4j
from cluster import LAUNCHER, Cluster
from neo4j import exceptions

import branchgraph

Address = tuple[str, int]
Rows = list[list[Any]]

TIMEOUT = 120
_FRESH_SECONDS = 5


class Refused(Exception):
    """Nothing was committed."""


class Passing(Refused):
    """The interface's own rules also say that it may be tried again."""


class InDoubt(Exception):
    """It may have been committed."""


class Interface(ABC):
    """A connection to the whole cluster, or `only` to one address."""

    PORT_OFFSET = 0

    @abstractmethod
    def __init__(self, cluster: Cluster, only: Address | None) -> None: ...

    @classmethod
    def address(cls, cluster: Cluster, node: int) -> Address:
        host, port = cluster.nodes[node]["address"].split(":")
        return host, int(port) + cls.PORT_OFFSET

    @abstractmethod
    def run(self, branch: str, isolation: Any, text: str, params: Any) -> tuple[Rows, bool]:
        """A transaction with the interface's own retries. Also says whether it was marked stale."""

    @abstractmethod
    def begin(self, branch: str, timeout: float) -> None:
        """Begins the strong transaction that the next three calls use."""

    @abstractmethod
    def query(self, text: str, params: Any) -> None: ...

    @abstractmethod
    def fetch(self, rows: int) -> Rows: ...

    @abstractmethod
    def commit(self) -> None: ...

    @abstractmethod
    def close(self) -> None: ...


@contextmanager
def _common_errors() -> Iterator[None]:
    try:
        yield
    except (branchgraph.OutcomeUnknown, exceptions.IncompleteCommit, exceptions.DatabaseError) as e:
        raise InDoubt(e) from e
    except branchgraph.Error as e:
        raise (Passing if isinstance(e, branchgraph.Unavailable) else Refused)(e) from e
    except (exceptions.Neo4jError, exceptions.DriverError) as e:
        raise (Passing if e.is_retryable() else Refused)(e) from e


class Python(Interface):
    def __init__(self, cluster: Cluster, only: Address | None) -> None:
        nodes = [f"{only[0]}:{only[1]}"] if only else None
        self._db = branchgraph.connect(cluster.config, nodes=nodes, timeout=TIMEOUT)
        self._branch = cache(self._db.branch)

    @_common_errors()
    def run(self, branch: str, isolation: Any, text: str, params: Any) -> tuple[Rows, bool]:
        def work(tx: branchgraph.Transaction) -> tuple[Rows, bool]:
            return [*map(list, tx.query(text, params))], tx.snapshot_age > _FRESH_SECONDS

        return self._branch(branch).run(work, isolation)

    def begin(self, branch: str, timeout: float) -> None:
        self._transaction, self._timeout = self._branch(branch).transaction(), timeout

    @_common_errors()
    def query(self, text: str, params: Any) -> None:
        self._rows = iter(self._transaction.query(text, params, timeout=self._timeout))

    @_common_errors()
    def fetch(self, rows: int) -> Rows:
        return [*map(list, islice(self._rows, rows))]

    @_common_errors()
    def commit(self) -> None:
        self._transaction.commit()

    def close(self) -> None:
        self._db.close()


class Bolt(Interface):
    PORT_OFFSET = 3

    def __init__(self, cluster: Cluster, only: Address | None) -> None:
        host, port = only or self.address(cluster, 0)
        self._driver = neo4j.GraphDatabase.driver(
            f"{'bolt' if only else 'neo4j'}://{host}:{port}",
            auth=neo4j.bearer_auth(json.loads(cluster.config.read_text())["token"]),
            max_transaction_retry_time=TIMEOUT,
        )

    @_common_errors()
    def run(self, branch: str, isolation: Any, text: str, params: Any) -> tuple[Rows, bool]:
        query = neo4j.Query(text, {"isolation": isolation}, TIMEOUT)
        records, summary, _ = self._driver.execute_query(query, params, database_=branch)
        return [*map(list, records)], "snapshot_age_millis" in summary.metadata

    @_common_errors()
    def begin(self, branch: str, timeout: float) -> None:
        self._session = self._driver.session(database=branch, fetch_size=10)
        self._transaction = self._session.begin_transaction(timeout=timeout)

    @_common_errors()
    def query(self, text: str, params: Any) -> None:
        self._result = self._transaction.run(text, params)

    @_common_errors()
    def fetch(self, rows: int) -> Rows:
        return [*map(list, self._result.fetch(rows))]

    @_common_errors()
    def commit(self) -> None:
        with self._session:
            self._transaction.commit()

    def close(self) -> None:
        self._driver.close()


class AutoCommit(Bolt):
    """Each query is a transaction of its own, which the node commits and repeats."""

    def begin(self, branch: str, timeout: float) -> None:
        self._session = self._driver.session(database=branch, fetch_size=1)
        self._timeout = timeout

    @_common_errors()
    def query(self, text: str, params: Any) -> None:
        self._result = self._session.run(neo4j.Query(text, timeout=self._timeout), params)

    @_common_errors()
    def commit(self) -> None:
        self._session.close()


class Java(Interface):
    """Each call is a line of JSON to JavaInterface.java, and so is its answer."""

    def __init__(self, cluster: Cluster, only: Address | None) -> None:
        built = (LAUNCHER.parent / "dist/current").resolve()
        home = subprocess.check_output(built / "bin/find-java", text=True).strip()
        program = Path(__file__).with_name("JavaInterface.java")
        arguments = [str(cluster.config), str(TIMEOUT), *([f"{only[0]}:{only[1]}"] if only else [])]
        self._process = subprocess.Popen(
            [f"{home}/bin/java", "-Xmx512m", "-cp", f"{built}/lib/*", program, *arguments],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def run(self, branch: str, isolation: Any, text: str, params: Any) -> tuple[Rows, bool]:
        rows, age = self._ask(
            "run", branch=branch, isolation=isolation.upper(), text=text, params=params
        )
        return rows, age > 1000 * _FRESH_SECONDS

    def begin(self, branch: str, timeout: float) -> None:
        self._ask("begin", branch=branch, number=timeout)

    def query(self, text: str, params: Any) -> None:
        self._ask("query", text=text, params=params)

    def fetch(self, rows: int) -> Rows:
        return list(self._ask("fetch", number=rows))

    def commit(self) -> None:
        self._ask("commit")

    def close(self) -> None:
        self._process.communicate()

    def _ask(self, name: str, **arguments: Any) -> Any:
        assert self._process.stdout is not None
        print(json.dumps({"name": name, **arguments}), file=self._process.stdin, flush=True)
        kind, answer = json.loads(self._process.stdout.readline())
        for error in (Refused, Passing, InDoubt):
            if kind == error.__name__:
                raise error(answer)
        return answer


ALL: list[type[Interface]] = [Python, Java, Bolt]
WITH_AUTO_COMMIT: list[type[Interface]] = [*ALL, AutoCommit]
