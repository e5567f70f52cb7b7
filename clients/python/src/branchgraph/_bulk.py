"""One call that takes several commits, and whose outcome covers them all."""

from collections import deque
from collections.abc import Iterable
from contextlib import suppress

from branchgraph._errors import Error, OutcomeUnknown
from branchgraph._transaction import Transaction

_UNDER_WAY_MAX = 6


class _Fates:
    """What is known of the call's commits."""

    def __init__(self) -> None:
        self.highest: int | None = None
        self.unknown: list[OutcomeUnknown] = []
        self.whole = True
        """Nothing was refused or left unsent."""

    def note(self, transaction: Transaction) -> None:
        try:
            self._note_stamp(transaction.commit())
        except OutcomeUnknown as unknown:
            self.unknown.append(unknown)
            raise
        except Error:
            self.whole = False
            raise

    def resolve(self) -> int | None:
        for unknown in list(self.unknown):
            try:
                self._note_stamp(unknown.resolve())
            except OutcomeUnknown as still:
                raise OutcomeUnknown(str(still), self.resolve) from None
        return self.highest if self.whole else None

    def _note_stamp(self, stamp: int | None) -> None:
        if stamp is None:
            self.whole = False
        else:
            self.highest = max(stamp, self.highest or 0)


def commit_all(transactions: Iterable[Transaction]) -> int | None:
    """The highest stamp. After any error but OutcomeUnknown, none of them takes effect later."""
    fates = _Fates()
    under_way: deque[Transaction] = deque()
    all_begun = False
    try:
        for transaction in transactions:
            if len(under_way) == _UNDER_WAY_MAX:
                fates.note(under_way[0])
                under_way.popleft()
            under_way.append(transaction)
            transaction.commit_async()
        all_begun = True
        for transaction in under_way:
            fates.note(transaction)
    except BaseException as error:
        fates.whole &= all_begun
        for transaction in under_way:
            transaction.rollback()  # Only one that an interrupt has kept from beginning.
            with suppress(Error):
                fates.note(transaction)
        if not fates.unknown:
            raise
        unknown = OutcomeUnknown(
            f"some rows may still be written: {fates.unknown[0]}", fates.resolve
        )
        if isinstance(error, Exception):
            raise unknown from error
        raise error from unknown
    return fates.highest
