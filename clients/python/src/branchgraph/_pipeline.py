"""Sees commits to their ends while their callers go on."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from queue import SimpleQueue
from time import monotonic
from typing import NamedTuple

_UNDER_WAY_MAX = 1024
_PATIENCE = 0.1
_TROUBLE_THREADS = 64


class Started(NamedTuple):
    """A commit that has been begun."""

    succeeds_within: Callable[[float], bool]
    """Waits for so many seconds at most, and says whether `finish` would now return at once."""
    finish: Callable[[], int]
    """Does what a blocking commit does from there on."""


class Pipeline:
    """One thread collects the commits that simply succeed, in the order sent.

    One that is late or has failed goes to a pool, where it holds up no other while it waits, moves
    to another node, or is resolved.
    """

    def __init__(self) -> None:
        self._sent: SimpleQueue[tuple[Started, Future[int], float] | None] = SimpleQueue()
        self._pool = ThreadPoolExecutor(_TROUBLE_THREADS, "branchgraph-commit")
        self._collector: threading.Thread | None = None
        self._changed = threading.Condition(threading.Lock())
        self._under_way = 0
        self._thread = threading.local()

    def submit(self, start: Callable[[], Started]) -> "Future[int]":
        """Waits for room, unless it is called by a future's callback, which holds up the rest."""
        with self._changed:
            while self._under_way >= _UNDER_WAY_MAX and not self._in_callback():
                self._changed.wait()
            if self._collector is None:
                self._collector = threading.Thread(
                    target=self._collect, name="branchgraph-commits", daemon=True
                )
                self._collector.start()
            self._under_way += 1
        future: Future[int] = Future()
        future.set_running_or_notify_cancel()
        try:
            self._sent.put((start(), future, monotonic() + _PATIENCE))
        except BaseException:
            self._ended()
            raise
        return future

    def close(self) -> None:
        """Waits for the commits under way, each of which ends within its timeout."""
        with self._changed:
            while self._under_way and not self._in_callback():
                self._changed.wait()
            if self._collector is not None:
                self._collector = None
                self._sent.put(None)

    def _in_callback(self) -> bool:
        return hasattr(self._thread, "finishes")

    def _collect(self) -> None:
        while self._collect_one():  # A call of its own, so that an idle thread refers to nothing.
            pass

    def _collect_one(self) -> bool:
        oldest = self._sent.get()
        if oldest is None:
            return False
        commit, future, late_at = oldest
        if commit.succeeds_within(max(0, late_at - monotonic())):
            self._finish(commit, future)
            return True
        try:
            self._pool.submit(self._finish, commit, future)
        except RuntimeError:  # The interpreter is exiting, and starts no more threads.
            self._finish(commit, future)
        return True

    def _finish(self, commit: Started, future: "Future[int]") -> None:
        self._thread.finishes = True
        try:
            stamp = commit.finish()
        except BaseException as error:
            future.set_exception(error)
        else:
            future.set_result(stamp)
        finally:
            self._ended()

    def _ended(self) -> None:
        with self._changed:
            self._under_way -= 1
            self._changed.notify_all()
