"""Which props of which entities a transaction may have changed."""

from collections.abc import Iterable, Sequence


class EditedCells:
    def __init__(self) -> None:
        self.by_query = False  # Only the node knows what a query has changed.
        self.deleted: set[str] = set()
        self._ids_by_prop: dict[str, set[str]] = {}

    def note(self, ids: Sequence[str], props: Iterable[str]) -> None:
        for prop in props:
            self._ids_by_prop.setdefault(prop, set()).update(ids)

    def split(self, ids: list[str], props: list[str]) -> tuple[list[str], list[str]]:
        """The ids for which one of the props may have changed, and the others."""
        if self.by_query:
            return ids, []
        edited = self.deleted.intersection(ids)
        for prop in self._ids_by_prop.keys() & props:
            edited |= self._ids_by_prop[prop].intersection(ids)
        return list(edited), [id for id in ids if id not in edited]
