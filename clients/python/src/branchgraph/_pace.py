"""How hard a client may press a node, and how much of a hurry it is in."""

import threading
from time import monotonic

_PAUSE_MAX = 0.001  # A thread that pauses for longer has other work, or a pace of its own.
_LOOP_CALLS_MIN = 8  # Fewer calls in a row are one short job.
_CALLS_PER_PAUSE = 3  # A pause undoes so many, and not all, since a loop too is held up at times.
_ANSWERS_PER_RETRY = 10
_CREDIT_MAX = 100 * _ANSWERS_PER_RETRY


class _Caller(threading.local):
    """The calling thread. In a loop of blocking calls, it would lose by a node's batching."""

    _released_at = -_PAUSE_MAX
    _calls_in_loop = 0

    def released(self) -> None:
        """Notes that an answer which it was waiting for has come."""
        self._released_at = monotonic()

    def is_hurried(self) -> bool:
        """Counts a call, and says whether a slower answer would hold up the next."""
        in_loop = monotonic() - self._released_at < _PAUSE_MAX
        calls = self._calls_in_loop + (1 if in_loop else -_CALLS_PER_PAUSE)
        if calls <= 2 * _LOOP_CALLS_MIN:
            self._calls_in_loop = calls if calls > 0 else 0
        return calls >= _LOOP_CALLS_MIN


caller = _Caller()


class RetryBudget:
    """Keeps the retries of an overloaded node's refusals to a tenth of what it has served.

    It has no lock, since a count that is lost in a race does no harm.
    """

    def __init__(self) -> None:
        self._credit = _CREDIT_MAX

    def served(self) -> None:
        if self._credit < _CREDIT_MAX:
            self._credit += 1

    def try_retry(self) -> bool:
        allowed = self._credit >= _ANSWERS_PER_RETRY
        if allowed:
            self._credit -= _ANSWERS_PER_RETRY
        return allowed
