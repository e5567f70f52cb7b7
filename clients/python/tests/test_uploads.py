"""Uploads that are slow or abandoned, beside the collector and the loss of a node."""

import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress

import numpy as np
import pytest
import zarr
from cluster import Cluster, eventually
from test_files import MIB, chunks, noise, read, write

import branchgraph
from branchgraph import Branch, Database

ABANDON = """
import branchgraph, os, sys
branch = branchgraph.connect(sys.argv[1], timeout=120).branch(sys.argv[2])
file = branch.open("abandoned", "wb")
file.write(os.urandom(12 << 20))
os._exit(0)
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster(tmp_path_factory.mktemp("nodes") / "cluster", "--retention", "10s") as started:
        yield started


def await_collection(cluster: Cluster, branch: Branch, wanted: set[str]) -> None:
    """The scan is of a fixed stamp, since a writer's would pardon what it reads."""

    def is_done() -> None:
        cluster.ask("gc", "run")
        with branch.transaction(at=branch.digest().stamp) as tx:
            assert {each.id for each in tx.scan() if each.type in ("~chunk", "Bait")} == wanted

    eventually(is_done, AssertionError, branchgraph.Expired, subprocess.CalledProcessError)


def test_no_chunk_is_lost_or_leaked(cluster: Cluster, db: Database) -> None:
    names = ["file", "array", "abandoned", "clock"]
    for_file, for_array, abandoned, clock = db.branch("main").fork_many(names)
    write(abandoned, "stays", noise(2 * MIB))
    staying = chunks(abandoned)
    write(abandoned, "deleted", noise(3 * MIB, 1))
    abandoned.run(lambda tx: tx.delete("deleted"))
    environment = {"PYTHONPATH": ":".join(sys.path)}
    program = [sys.executable, "-c", ABANDON, str(cluster.config), abandoned.name]
    subprocess.run(program, env=environment, check=True)

    values = np.frombuffer(noise(2 * MIB), "u1")
    with for_file.open("dem", "wb") as file:
        with for_array.transaction() as tx:
            zarr.create_array(tx.store("results"), data=values, chunks=values.shape)
            file.write(noise(12 * MIB))
            # Once this is gone, the uploads' chunks are old enough to have gone too.
            clock.run(lambda other: other.create("bait", "Bait"))
            await_collection(cluster, clock, set())

        assert file._hold is not None
        held = file._hold._transaction
        assert held._conversation._node is not None
        address = held._conversation._node.address
        cluster.signal(signal.SIGKILL, [node["address"] for node in cluster.nodes].index(address))

        def is_held_again() -> None:
            assert file._hold is not None and file._hold._transaction is not held

        eventually(is_held_again, AssertionError)
        cluster.up()
        eventually(lambda: clock.run(lambda other: other.put("bait", "Bait")), branchgraph.Error)
        await_collection(cluster, clock, set())
        file.write(b"end")

    assert read(for_file, "dem") == noise(12 * MIB) + b"end"
    assert np.array_equal(zarr.open_array(for_array.store("results"), mode="r")[:], values)
    await_collection(cluster, abandoned, staying)
    assert read(abandoned, "stays") == noise(2 * MIB)


def test_an_open_file_outlasts_retention(cluster: Cluster, db: Database) -> None:
    branch = db.branch("main").fork("reader")
    write(branch, "dem", noise(3 * MIB))

    def has_expired() -> None:
        with suppress(branchgraph.Expired), branch.transaction(at=later) as tx:
            raise AssertionError(tx.get("dem"))

    with branch.open("dem") as file:
        later = write(branch, "dem", b"new")
        eventually(has_expired, AssertionError)
        cluster.ask("gc", "run")
        assert file.read() == noise(3 * MIB)
