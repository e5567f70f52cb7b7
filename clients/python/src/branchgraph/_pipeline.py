"""Sees commits to their ends while their callers go on, also when the process is ending."""

import logging
import os
import threading
import weakref
from _thread import RLock
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from concurrent.futures._base import RUNNING
from queue import SimpleQueue
from time import monotonic
from typing import Protocol

from branchgraph._exit import Thread, call_before_exit, call_before_termination
from branchgraph._pace import caller

_UNDER_WAY_MAX = 1024
_UNDER_WAY_HELD_BACK = 64
_HOLD_BACK_TIME = 1.0
_PATIENCE = 0.1
_TROUBLE_THREADS = 64

_log = logging.getLogger("branchgraph")


class AsyncCommit(Protocol):
    """The steps of a commit. The first and the last are given its future."""

    def _start_commit(self, outcome: "Future[int]") -> None: ...

    def _commits_by(self, late_at: float) -> bool:
        """Waits until then at most, and says whether the end would now come at once."""

    def _end_commit(self, outcome: "Future[int]") -> int:
        """Does what a blocking commit does from there on, also if the start was interrupted."""


class _Condition(RLock):  # type: ignore[misc]
    """A bare lock until somebody waits, which most futures are spared.

    Its `with` is the lock's own. That of `threading.Condition` can be interrupted holding the lock.
    """

    _waiting: threading.Condition | None = None

    def wait(self, timeout: float | None = None) -> bool:
        if self._waiting is None:
            self._waiting = threading.Condition(self)
        return self._waiting.wait(timeout)

    def notify_all(self) -> None:
        if self._waiting is not None:
            self._waiting.notify_all()


class _UnreadError:
    """Only its text: the error itself refers to its future, and would keep that alive."""

    def __init__(self, error: BaseException) -> None:
        self._text = repr(error)
        self._reporting = threading.Lock()
        _process.unread[self] = None

    def dismiss(self) -> None:
        _process.unread.pop(self, None)

    def report(self, wait: bool = False) -> None:
        """Logs it once. A process that is ending must `wait` for another thread that is at it."""
        if self._reporting.acquire(blocking=wait):
            try:
                if self in _process.unread:
                    _log.error("commit_async() failed, and nobody read its error: %s", self._text)
                    self.dismiss()
            finally:
                self._reporting.release()


class _Outcome(Future[int]):
    """A commit's future. An error that nobody reads is logged once nobody can any more."""

    _error: _UnreadError | None = None
    _stamp: int | None = None

    def __init__(self) -> None:
        """It is running from the start. The base's own condition would be made for nothing."""
        self._state, self._result, self._exception = RUNNING, None, None
        self._waiters = []
        self._done_callbacks: list[Callable[[Future[int]], object]] = []
        self._condition = _Condition()  # type: ignore[assignment]

    def result(self, timeout: float | None = None) -> int:
        if self._stamp is not None:
            return self._stamp
        self.exception(timeout)
        return super().result()

    def exception(self, timeout: float | None = None) -> BaseException | None:
        waits = not self.done()
        error = super().exception(timeout)
        if waits:
            caller.released()
        if self._error is not None:
            self._error.dismiss()
        return error

    def succeed(self, stamp: int) -> None:
        self.set_result(stamp)
        self._stamp = stamp  # Reading it then takes no lock.

    def fail(self, error: BaseException) -> None:
        self._error = _UnreadError(error)
        weakref.finalize(self, self._error.report)
        self.set_exception(error)

    def report(self) -> None:
        if self._error is not None:
            self._error.report()


class _Process:
    """What must be waited for and reported before this process ends."""

    def __init__(self) -> None:
        self.ending = False
        self.unread: dict[_UnreadError, None] = {}
        self._lock = threading.RLock()
        self._pipelines: weakref.WeakSet[Pipeline] = weakref.WeakSet()
        self._watched = False
        self._callers_were_main: set[bool] = set()
        self._last_caller = 0

    def note_caller(self) -> None:
        if self._last_caller == threading.get_ident():
            return
        in_main = threading.current_thread() is threading.main_thread()
        if in_main not in self._callers_were_main:
            with self._lock:
                if in_main not in self._callers_were_main and not self.ending:
                    call_before_termination(self._end)
                self._callers_were_main.add(in_main)
        self._last_caller = threading.get_ident()

    def note_pipeline(self, pipeline: "Pipeline") -> None:
        with self._lock:
            self._pipelines.add(pipeline)
            first, self._watched = not self._watched, True
        if first:
            call_before_exit(self._end)

    def _end(self) -> None:
        with self._lock:
            self.ending = True
            pipelines = list(self._pipelines)
        for pipeline in pipelines:
            pipeline.drain()
        for error in list(self.unread):
            error.report(wait=True)

    def forget_parent(self) -> None:
        _Process.__init__(self)


_process = _Process()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_process.forget_parent)


class _ThreadRole(threading.local):
    in_callback = False
    """It is one of the pipeline's own, so only a future's callback can be calling."""


class Pipeline:
    """One thread collects the commits that simply succeed, in the order sent.

    One that is late or has failed goes to further threads, where it holds up no other while it
    waits, moves to another node, or is resolved. They are its own: an executor takes no work once
    the main thread has ended.
    """

    def __init__(self) -> None:
        self._sent: SimpleQueue[tuple[AsyncCommit, _Outcome, float] | None] = SimpleQueue()
        self._troubled: deque[tuple[AsyncCommit, _Outcome]] = deque()
        self._trouble_threads = 0
        self._collector: threading.Thread | None = None
        self._changed = _Condition()
        self._under_way: set[_Outcome] = set()
        self._held_back_until = 0.0
        self._thread = _ThreadRole()

    def submit(self, commit: AsyncCommit) -> "Future[int]":
        """Waits for room, unless it is called by a future's callback, which holds up the rest."""
        outcome = _Outcome()
        if self._collector is None:
            _process.note_pipeline(self)
        _process.note_caller()
        if self._thread.in_callback:  # An answer has led to a new commit, as in a loop.
            caller.released()
        admitted, late_at = True, 0.0
        try:
            admitted = self._admit(outcome)
            commit._start_commit(outcome)
            late_at = monotonic() + _PATIENCE
        finally:
            if admitted:  # However far it has come, only the collector ends it.
                self._sent.put((commit, outcome, late_at))
        if not admitted:
            _settle(commit, outcome)
            outcome.report()
        return outcome

    def hold_back(self) -> None:
        """Leaves less room for a while: a node has a queue, which more commits would only join."""
        self._held_back_until = monotonic() + _HOLD_BACK_TIME

    def drain(self) -> None:
        """Waits for the commits under way, each of which ends within its timeout."""
        with self._changed:
            while self._under_way and not self._thread.in_callback:
                self._changed.wait()

    def close(self) -> None:
        self.drain()
        with self._changed:
            if self._collector is not None:
                self._collector = None
                self._sent.put(None)

    def _admit(self, outcome: _Outcome) -> bool:
        """False once the process is ending, when nothing would wait for the commit."""
        with self._changed:
            while self._is_full() and not self._thread.in_callback:
                self._changed.wait()
            if _process.ending and not self._thread.in_callback:
                return False
            if self._collector is None:
                self._collector = _start_daemon(self._collect)
            self._under_way.add(outcome)
            return True

    def _is_full(self) -> bool:
        count = len(self._under_way)
        return count >= _UNDER_WAY_MAX or (
            count >= _UNDER_WAY_HELD_BACK and monotonic() < self._held_back_until
        )

    def _collect(self) -> None:
        while self._collect_one():  # A call of its own, so that an idle thread refers to nothing.
            pass

    def _collect_one(self) -> bool:
        oldest = self._sent.get()
        if oldest is None:
            return False
        commit, outcome, late_at = oldest
        if commit._commits_by(late_at):
            self._finish(commit, outcome)
            return True
        with self._changed:
            self._troubled.append((commit, outcome))
            if self._trouble_threads == _TROUBLE_THREADS:
                return True
            self._trouble_threads += 1
        try:
            _start_daemon(self._finish_troubled)
        except RuntimeError:  # No more threads are to be had.
            self._finish_troubled()
        return True

    def _finish_troubled(self) -> None:
        while True:
            with self._changed:
                if not self._troubled:
                    self._trouble_threads -= 1
                    return
                troubled = self._troubled.popleft()
            self._finish(*troubled)
            del troubled  # It may be all that keeps the database, whose closing takes the lock.

    def _finish(self, commit: AsyncCommit, outcome: _Outcome) -> None:
        self._thread.in_callback = True
        try:
            _settle(commit, outcome)
        finally:
            with self._changed:
                self._under_way.discard(outcome)
                self._changed.notify_all()


def _settle(commit: AsyncCommit, outcome: _Outcome) -> None:
    try:
        stamp = commit._end_commit(outcome)
    except BaseException as error:
        outcome.fail(error)
    else:
        outcome.succeed(stamp)


def _start_daemon(work: Callable[[], None]) -> threading.Thread:
    thread = Thread(target=work, name="branchgraph-commits", daemon=True)
    thread.start()
    return thread
