"""The pages of a result that wait in a file."""

import multiprocessing

import pytest

from branchgraph import _spool
from branchgraph.v1.query_pb2 import Datum, QueryPage


def test_forked_workers_each_read_their_own_pages(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_spool, "_MEMORY_BYTES_MAX", 0)
    pages = [QueryPage(values=[Datum(text=str(number) * 20_000)]) for number in range(50)]
    spool = _spool.Spool()
    for page in pages:
        spool.add(((), page), page.ByteSize())

    def read() -> None:
        for _ in range(100):
            assert [spool[index][1] for index in range(len(spool))] == pages

    workers = [multiprocessing.get_context("fork").Process(target=read) for _ in range(4)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0] * 4
