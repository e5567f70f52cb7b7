"""Notices within some usual answer times that a node has stalled, about when its followers do."""

from collections.abc import Callable
from time import monotonic

_STEP = 0.008
_SILENCE_MIN = 0.016
_PATIENCE_MIN = 0.024  # A shorter stall costs less than moving its calls.
_ROUND_TRIPS_TO_OPEN = 3
_WATCHED = 0.25  # A longer call at a node that answers is left to the slower checks.
_QUEUE_MILLIS = 50
_CALM_AFTER = 0.3
_BACK_OFF = 4.0  # Each stall doubles the patience, and this much time halves it again.
_DOUBLINGS_MAX = 4


class StallWatch:
    """One session's. A waiting caller pings a node that is overdue, and leaves if that is too."""

    def __init__(self) -> None:
        self.is_stalled = False
        self._opened_at = monotonic()
        self._usual = 0.0
        self._messages = 0
        self._calm_at = 0.0
        self._strained_until = 0.0

    def heard(self, now: float, queued_millis: int) -> None:
        self._usual = self._usual or (now - self._opened_at) / _ROUND_TRIPS_TO_OPEN
        self._messages += 1
        self.is_stalled = False
        if queued_millis > _QUEUE_MILLIS:  # Another node would only pass the work on to it.
            self._calm_at = now + _CALM_AFTER

    def answered(self, waited: float) -> None:
        """One long call must not leave it slow for long."""
        self._usual += min(waited - self._usual, self._usual + _PATIENCE_MIN) / 8

    def overdue_after(self) -> float:
        return max(_SILENCE_MIN, 2 * self._usual)

    def _strain(self, now: float) -> float:
        return min(max(0.0, self._strained_until - now), _DOUBLINGS_MAX * _BACK_OFF)

    def outwaits(
        self,
        wait: Callable[[float], bool],
        could_leave: Callable[[], bool],
        ping: Callable[[], None],
        silence: float,
        deadline: float,
    ) -> bool:
        """Says whether the node has stalled. `silence` has passed already."""
        until = monotonic() + _WATCHED
        due, pinged, messages = self.overdue_after(), False, self._messages
        while (began := monotonic()) < deadline and began > self._calm_at and not self.is_stalled:
            if silence >= due and messages == self._messages:
                if not could_leave():
                    if silence > due + _WATCHED:
                        break
                elif pinged:
                    self._strained_until = began + self._strain(began) + _BACK_OFF
                    self.is_stalled = True
                    break
                else:
                    doubled = 2 ** (self._strain(began) // _BACK_OFF)
                    due, pinged = silence + max(_PATIENCE_MIN, 2 * self._usual) * doubled, True
                    ping()
            step = _STEP if pinged else max(_STEP, min(due - silence, deadline - began))
            if wait(step):
                return False
            if messages == self._messages:
                # A pause of this process, or of this thread, counts for little.
                silence += min(monotonic() - began, step + _STEP)
            elif began > until:
                break
            else:
                silence, due, pinged, messages = 0, self.overdue_after(), False, self._messages
        return self.is_stalled and not wait(0)
