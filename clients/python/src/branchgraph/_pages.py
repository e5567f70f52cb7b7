"""Fetches the pages of a digest or a diff, from several ranges of keys at a time."""

from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import pairwise
from typing import TypeVar

from branchgraph._nodes import Nodes
from branchgraph.v1.compare_pb2 import DiffPage, DigestPage, PageRequest, Range

P = TypeVar("P", DiffPage, DigestPage)

_SLICES = 8
_HASH_BYTES = 4


def pages(nodes: Nodes, method: str, request: PageRequest, reply: type[P]) -> Iterator[P]:
    """All pages, in no useful order. Only a few are fetched ahead of the consumer."""

    def fetch(keys: Range) -> P:
        asked = PageRequest()
        asked.CopyFrom(request)
        asked.range.CopyFrom(keys)
        return nodes.call(method, asked, reply)

    first = fetch(Range())
    yield first
    if not first.HasField("rest"):
        return
    with ThreadPoolExecutor(_SLICES, "branchgraph-pages") as pool:
        ahead: deque[Future[P]] = deque(pool.submit(fetch, keys) for keys in _slices(first.rest))
        while ahead:
            page = ahead.popleft().result()
            if page.HasField("rest"):
                ahead.append(pool.submit(fetch, page.rest))
            yield page


def _slices(rest: Range) -> list[Range]:
    """Cuts at hashes, which no entity's records straddle."""
    start = int.from_bytes(getattr(rest, "from")[:_HASH_BYTES], "big")
    width = 256**_HASH_BYTES - start
    hashes = sorted({start + width * i // _SLICES for i in range(_SLICES)} - {start})
    cuts = [each.to_bytes(_HASH_BYTES, "big") for each in hashes]
    bounds = pairwise([getattr(rest, "from"), *cuts, b""])
    slices = [Range(**{"from": low, "to": high}) for low, high in bounds]
    slices[0].carry = rest.carry
    return slices
