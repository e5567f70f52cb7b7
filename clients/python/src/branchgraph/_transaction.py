"""Transactions, as users see them."""

import secrets
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future
from types import TracebackType
from typing import TYPE_CHECKING, Any, Literal, NoReturn
from weakref import WeakValueDictionary

from branchgraph import _chunks, _query, _values
from branchgraph._conversation import Conversation
from branchgraph._edited import EditedCells
from branchgraph._errors import Error, InvalidArgument, NotFound, OutcomeUnknown
from branchgraph._inherited import InheritedFrames
from branchgraph._query import Parameters, Result
from branchgraph._store import TransactionKeys, describes_store
from branchgraph._values import Entity, Link, Props, content_bytes, encode_props, text
from branchgraph.v1 import graph_pb2
from branchgraph.v1.frames_pb2 import Frame, FramePage, ReadFrame
from branchgraph.v1.transactions_pb2 import (
    Edit,
    Found,
    Get,
    IdPage,
    Reply,
    Request,
    SetContent,
    SetProps,
)

if TYPE_CHECKING:
    from branchgraph._branch import Branch
    from branchgraph._frames import Rows
    from branchgraph._zarr import ZarrStore

_EDITS_MAX = 100_000
_BYTES_MAX = 64 << 20
_FRAMING_BYTES = 32  # What the wire adds to an edit does not count against the user.
_IDS_PER_REQUEST = 1024  # A node answers no more at once.
_IDS_PER_FRAME = 16_384
_BULK_ROWS = 1000
_WHOLE_FILE_BYTES_MAX = 1 << 30

_as_edit = _values.field_encoder(Request.EDITS_FIELD_NUMBER)


class Transaction:
    """Reads from one snapshot, and edits that commit together or not at all.

    The first read fixes the snapshot. Edits are buffered and travel with the next read or the
    commit, so an edit's error may come from either. A read, also an iterator that is consumed
    later, sees exactly the edits made before it was called. As a context manager, it commits on a
    clean exit and rolls back on an exception.
    """

    def __init__(
        self, conversation: Conversation, inherited: InheritedFrames, branch: "Branch"
    ) -> None:
        self._inherited = inherited
        self._conversation = conversation
        self._branch = branch  # It keeps the database, which closes once nothing refers to it.
        self._lock = threading.Lock()
        self._edit_count = 0
        self._has_read_frame = False
        self._edited = EditedCells()
        self._edit_bytes = 0
        self._inline_chunks = 0  # Each counts only for the edit that links it.
        self._rewritten: dict[str, None] = {}  # The entities whose chunks it has edited.
        self._stores: WeakValueDictionary[str, TransactionKeys] | None = None
        self._state: Literal["open", "committing", "rolled back"] = "open"
        self._outcome: Future[int] | None = None

    def __reduce__(self) -> NoReturn:
        raise InvalidArgument("a transaction is tied to its process; pass its branch instead")

    def __enter__(self) -> "Transaction":
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        if kind is not None:
            self.rollback()
        elif self._state == "open":
            self._commit(self._conversation.commit)

    @property
    def stamp(self) -> int | None:
        """The commit's stamp, or None if it has not committed. Without edits it is `snapshot`."""
        stamp = self._conversation.stamp
        return None if stamp is None else self._conversation.shown(stamp)

    @property
    def snapshot(self) -> int:
        """The stamp that the transaction reads at. Asking before the first read fixes it.

        While a strong transaction is open, asking moves it past all commits that were acknowledged
        before it began, and can raise as a read does. In `run`, ask before edits are committed.
        """
        if self._state == "open" and self._conversation.can_advance_snapshot():
            self._conversation.wants_snapshot = True
            self._ask(Request(get=Get()))
        return self._with_snapshot().confirmed_snapshot()

    @property
    def snapshot_age(self) -> float:
        """The seconds by which a weak snapshot may trail the moment at which it was taken.

        It is over 5 only in a partition, and always if the snapshot lacks this client's commits.
        """
        return self._with_snapshot().snapshot_age

    def _with_snapshot(self) -> Conversation:
        if not self._conversation.snapshot and self._state == "open":
            self._ask(Request(get=Get()))
        self._conversation.snapshot_seen = True
        return self._conversation

    def query(
        self, text: str, params: Parameters | None = None, *, timeout: float | None = None
    ) -> Result:
        """Runs a Cypher query, which sees the edits so far and may add to them.

        One that raises InvalidArgument has changed nothing, and the transaction goes on.
        `timeout`, in seconds, replaces the client's for each page of the result.
        """
        return _query.within(self, _query.request(text, params), timeout)

    def get(self, id: str, content: bool = False, links: bool = False) -> Entity | None:
        """The entity, or None if there is none."""
        return self.get_many([text("an id", id)], content, links)[0]

    def get_many(
        self, ids: Iterable[str], content: bool = False, links: bool = False
    ) -> list[Entity | None]:
        """The entities in the order asked; with `links`, each with all its outgoing links."""
        wanted = _values.texts("the ids", ids)
        entities: list[Entity | None] = []
        seen = self._edit_count
        while len(entities) < len(wanted):
            batch = wanted[len(entities) : len(entities) + _IDS_PER_REQUEST]
            get = Get(ids=batch, content=bool(content), links=bool(links))
            for found in self._ask(Request(get=get, edits_seen=seen)).entities.found[:]:
                if found.HasField("entity"):
                    outgoing = self._all_links(found, seen) if links else None
                    size = _content_size(found)
                    if content and size is not None:  # It is a file, which lies in chunks.
                        found.entity.content = self._whole_file(found.entity.id, size)
                    elif content and _chunks.is_stand_in(found.entity):
                        raise _chunks.too_old()
                    entities.append(_values.decode_entity(found.entity, content, outgoing, size))
                else:
                    entities.append(None)
        return entities

    def _whole_file(self, id: str, size: int) -> bytes:
        if size > _WHOLE_FILE_BYTES_MAX:
            raise InvalidArgument(f"{id!r} has {size} bytes; use read_content, or Branch.open")
        return self.read_content(id)

    def read_content(self, id: str, start: int | None = 0, end: int | None = None) -> bytes:
        """These bytes of an entity's content or of a file, as a slice would give them."""
        first = 0 if start is None else _values.bound("start", start)
        last = None if end is None else _values.bound("end", end)
        found = _chunks.read(self, text("an id", id), None, first, last)
        if found is None:
            raise NotFound(f"there is no entity {id!r}; check the id")
        return found[0]

    def store(self, id: str) -> "ZarrStore":
        """A Zarr 3 store. All that is written to it commits with this transaction, at any size.

        The first write makes the entity if it is missing, and keeps it.
        """
        from branchgraph._zarr import ZarrStore

        read_only = bool(self._conversation._begin.at) or self._branch.mirror
        with self._lock:  # Writers of one store must share what they know of it.
            if self._stores is None:
                self._stores = WeakValueDictionary()
            keys = self._stores.setdefault(text("an id", id), TransactionKeys(self, id))
        return ZarrStore(keys, read_only)

    def _require_open(self) -> None:
        if self._state != "open":
            raise _over()

    def _all_links(self, found: Found, edits_seen: int) -> list[Link]:
        links = list(map(_values.decode_link, found.links.links[:]))
        if found.links.cursor:
            rest = _listing(found.entity.id, None, edits_seen, incoming=False)
            rest.links.cursor = found.links.cursor
            links += self._links(rest)
        return links

    def entities_frame(
        self,
        type: str | None = None,
        props: Iterable[str] | None = None,
        ids: Iterable[str] | None = None,
        *,
        missing_ok: bool = False,
    ) -> Any:
        """A pandas DataFrame indexed by id, with a column for each prop, or each one given.

        It has the entities of a type or of all types, in no useful order. With `ids` it has only
        those, in the order asked, and no row for one that does not exist. A given prop that no
        entity of the branch has is an error, unless `missing_ok`.
        """
        from branchgraph import _frames

        names = None if props is None else _frames.names(props)
        request = _frame_request(type, names, self._edit_count, links=False)
        exists = self._exists(missing_ok, links=False)
        self._has_read_frame = True
        if ids is None:
            return self._rows(request).entities(names, exists)
        wanted = _values.texts("the ids", ids)
        pages = list(self._frames_of(wanted, request))
        return _frames.Rows.decode(pages, links=False).entities(names, exists)

    def links_frame(
        self,
        type: str | None = None,
        props: Iterable[str] | None = None,
        *,
        missing_ok: bool = False,
    ) -> Any:
        """A pandas DataFrame of the links of a type or of all types, in no useful order.

        Its columns are source, type, target and key, and then the props, or those given. A prop
        that has one of those four names, or such a column's, gets "props." in front.
        """
        from branchgraph import _frames

        names = None if props is None else _frames.names(props)
        return self._link_rows(type, names).links(names, self._exists(missing_ok, links=True))

    def _link_rows(self, type: str | None, props: list[str] | None) -> "Rows":
        return self._rows(_frame_request(type, props, self._edit_count, links=True))

    def links_from(self, id: str, type: str | None = None) -> Iterator[Link]:
        """Outgoing links, fetched page by page as the iterator advances."""
        return self._links(_listing(id, type, self._edit_count, incoming=False))

    def links_to(self, id: str, type: str | None = None) -> Iterator[Link]:
        """Incoming links, fetched page by page as the iterator advances."""
        return self._links(_listing(id, type, self._edit_count, incoming=True))

    def traverse(
        self,
        start: str,
        direction: Literal["out", "in"] = "out",
        type: str | None = None,
        max_depth: int | None = None,
        limit: int | None = None,
    ) -> list[str]:
        """The ids reached, breadth first, each once, without the start."""
        pages = self._walk(start, direction, type, max_depth, limit, links=False)
        return [id for page in pages for id in page.ids]

    def traverse_links(
        self,
        start: str,
        direction: Literal["out", "in"] = "out",
        type: str | None = None,
        max_depth: int | None = None,
        limit: int | None = None,
    ) -> list[Link]:
        """The links that `traverse` follows, also those to an entity that it has reached before."""
        pages = self._walk(start, direction, type, max_depth, limit, links=True)
        return [_values.decode_link(link) for page in pages for link in page.links]

    def _walk(
        self,
        start: str,
        direction: str,
        type: str | None,
        max_depth: int | None,
        limit: int | None,
        links: bool,
    ) -> Iterator[IdPage]:
        if direction not in ("out", "in"):
            raise _values.refusal("direction", direction, "'out' or 'in'")
        request = Request(edits_seen=self._edit_count)
        walk = request.traverse
        walk.start, walk.incoming, walk.links = text("an id", start), direction == "in", links
        if type is not None:
            walk.type = text("a link's type", type)
        if max_depth is not None:
            walk.max_depth = min(_values.whole("max_depth", max_depth, 0), 2**31 - 1)
        if limit is not None:
            walk.limit = _values.whole("limit", limit, 1)
        while True:
            page = self._ask(request).ids
            yield page
            if not page.cursor:
                return
            walk.cursor = page.cursor

    def scan(self, type: str | None = None) -> Iterator[Entity]:
        """Every entity of a type, or of all types, in no useful order and without content."""
        request = Request(edits_seen=self._edit_count)
        request.scan.SetInParent()
        if type is not None:
            request.scan.type = text("a type", type)
        return self._entities(request)

    def create(
        self,
        id: str,
        type: str = "",
        props: Props | None = None,
        content: bytes | None = None,
        *,
        kept: bool = False,
    ) -> None:
        self._edit(id, Edit(create=_entity(id, type, props, content, kept)), props)

    def put(
        self,
        id: str,
        type: str = "",
        props: Props | None = None,
        content: bytes | None = None,
        *,
        kept: bool = False,
    ) -> None:
        """Creates the entity, or else sets the props given, and the type and content if given.

        `kept=True` also keeps it. A put never releases.
        """
        entity = _entity(id, type, props, content, kept)
        self._require_store_unchanged(id, props or {})
        empties = content is not None and not entity.content
        self._edit(id, Edit(put=entity, sets_content=empties), props)

    def set(self, id: str, props: Props) -> None:
        """Sets the props given and leaves the others. None removes one."""
        edit = Edit()
        _fill(edit.set, id, props)
        self._require_store_unchanged(id, props)
        self._edit(id, edit, props)

    def _describe_store(self, id: str, props: Props) -> None:
        edit = Edit()
        _fill(edit.set, id, props)
        self._edit(id, edit, props)

    def _require_store_unchanged(self, id: str, props: Props) -> None:
        """A node refuses such an edit, unless the commit writes that store itself."""
        if id not in self._rewritten:
            return
        named = [name for name in props if describes_store(name)]
        entity = self.get(id) if named else None
        for name in named:
            if entity is not None and entity.props.get(name) != props[name]:
                raise InvalidArgument(
                    f"{id!r} has a store, so its prop {name!r} cannot be changed;"
                    " leave out the props that start with '~'"
                )

    def set_frame(self, frame: Any) -> None:
        """A `set` for each row of a pandas DataFrame that is indexed by id.

        A missing value removes the prop. Each row counts as an edit.
        """
        from branchgraph import _frames

        pieces = list(_frames.pieces(frame, self._to_be_replaced))
        self._set_pieces(pieces)
        for piece, _ in pieces:
            self._edited.note(piece.ids[:], {column.name for column in piece.columns})

    def _to_be_replaced(self, ids: list[str], props: list[str]) -> list[Frame]:
        if self._has_read_frame and not self._conversation.is_strong():
            return self._stored(ids, props)
        # A read of its own invites conflicts, but no other would see its edits.
        edited, others = self._edited.split(ids, props)
        return self._stored(edited, props) + self._branch._stored(others, props)

    def _stored(self, ids: list[str], props: list[str]) -> list[Frame]:
        request = _frame_request(None, props, self._edit_count, links=False)
        return list(self._frames_of(ids, request))

    def _set_pieces(self, pieces: list[tuple[Frame, int]]) -> None:
        rows = sum(len(frame.ids) for frame, _ in pieces)
        size = sum(size for _, size in pieces) - rows * _FRAMING_BYTES
        encoded = [_as_edit(Edit(set_frame=frame).SerializeToString()) for frame, _ in pieces]
        self._buffer(pieces[0][0].ids[0] if rows else None, encoded, rows, size)
        self._conversation.is_bulk |= rows >= _BULK_ROWS

    def add(self, id: str, amounts: Mapping[str, int | float]) -> None:
        """Adds to numeric props; a missing one counts as 0. Adds never conflict with each other."""
        edit = Edit()
        _fill(edit.add, id, amounts)
        self._edit(id, edit, amounts)

    def require(
        self,
        id: str,
        prop: str,
        *,
        at_least: int | float | None = None,
        at_most: int | float | None = None,
        equals: object = None,
    ) -> None:
        """Makes the commit raise `ConditionFailed` unless the prop is all that is given.

        It is judged at the commit's stamp, on the value before this transaction's own edits. It
        reads nothing, so it causes no conflict. Ints and floats compare as numbers. A missing
        entity or prop, a NaN or a value of another kind fails it.
        """
        edit = Edit()
        condition = edit.require
        condition.id = text("an id", id)
        condition.prop = text("a prop's name", prop)
        for value, into in (
            (at_least, condition.at_least),
            (at_most, condition.at_most),
            (equals, condition.equal_to),
        ):
            if value is not None:
                _values.encode_value(prop, value, into)
        self._edit(id, edit)

    def set_content(self, id: str, content: bytes) -> None:
        change = SetContent(id=text("an id", id), content=content_bytes(content))
        self._edit(id, Edit(set_content=change))

    def link(
        self,
        source: str,
        type: str,
        target: str,
        props: Props | None = None,
        key: str | None = None,
    ) -> str:
        """Adds a link and returns its key. Linking the same key again replaces the link's props."""
        edit = link_edit(source, type, target, props, key)
        self._edit(source, edit)
        return edit.link.key

    def _add_links(self, edits: list[bytes], first_source: str) -> None:
        size = sum(map(len, edits)) - len(edits) * _FRAMING_BYTES
        self._buffer(first_source, list(map(_as_edit, edits)), len(edits), size)
        self._conversation.is_bulk |= len(edits) >= _BULK_ROWS

    def unlink(self, source: str, type: str, target: str, key: str) -> None:
        """Removes a link. One that is not there is no error."""
        self._edit(source, Edit(unlink=_link(source, type, target, key)))

    def delete(self, id: str, detach: bool = False) -> None:
        """Deletes an entity with its outgoing links, and with `detach` its incoming ones too.

        Without `detach`, it is refused while another entity links to it.
        """
        self._edit(id, Edit(delete=text("an id", id), detach=bool(detach)))
        self._edited.deleted.add(id)

    def keep(self, id: str) -> None:
        """Makes the entity a root of its own: the collector leaves it, and all that it reaches."""
        self._edit(id, Edit(keep=text("an id", id)))

    def release(self, id: str) -> None:
        """Undoes `keep`. If no root reaches the entity, it is collected one retention later."""
        self._edit(id, Edit(release=text("an id", id)))

    def commit(self) -> int:
        """Commits, and returns the stamp; for a transaction without edits, its snapshot.

        After any error but OutcomeUnknown, nothing was committed. Calling it again gives the same
        outcome, and sends nothing.
        """
        return self._commit(self._conversation.commit_showing_stamp)

    def _commit(self, commit: Callable[[], int]) -> int:
        with self._lock:
            if self._state == "rolled back":
                raise _over()
            self._state = "committing"
            if self._outcome is None:
                return commit()
        return self._outcome.result()

    def commit_async(self) -> "Future[int]":
        """Begins the commit, and returns a future of what `commit` would return or raise.

        Commits that are under way together take effect in any order. With 1,024 of them, this
        waits for room. The future's callbacks run on the client's threads, and must not block.
        The process does not exit before the commit has ended. An error that nobody reads is logged.
        """
        with self._lock:
            if self._outcome is None:
                if self._state != "open":
                    raise _over()
                self._conversation.confirm_before_async_commit()
                return self._conversation.pipeline.submit(self)
            return self._outcome

    def _may_have_committed(self) -> bool:
        """Waits for a commit that has begun."""
        if self._state != "committing":
            return False
        try:
            self._commit(self._conversation.commit)
        except Error as error:
            return isinstance(error, OutcomeUnknown)
        return True

    def _start_commit(self, outcome: "Future[int]") -> None:
        self._outcome, self._state = outcome, "committing"
        self._conversation.start_commit(self._edit_bytes + self._edit_count * _FRAMING_BYTES)

    def _commits_by(self, late_at: float) -> bool:
        return self._conversation.commits_by(late_at)

    def _end_commit(self, outcome: "Future[int]") -> int:
        # An interrupt before the start has left the transaction open, and that future with nobody.
        return self._conversation.commit_showing_stamp() if outcome is self._outcome else 0

    def rollback(self) -> None:
        """Drops the edits. Does nothing once the transaction is over."""
        with self._lock:
            if self._state == "open":
                self._state = "rolled back"
                self._conversation.unsent = []
                self._conversation.leave()

    def _edit(self, id: str, edit: Edit, props: Iterable[str] | None = None) -> None:
        """`id` is that of the entity which it changes; for a link, the source."""
        encoded = edit.SerializeToString()
        self._buffer(id, [_as_edit(encoded)], 1, len(encoded) - _FRAMING_BYTES)
        if props is not None:
            self._edited.note((id,), props)

    def _buffer(self, first: str | None, edits: list[bytes], count: int, size: int) -> None:
        size = max(0, size)
        with self._lock:
            if self._state != "open":
                raise _over()
            # The node checks every limit; these two bound the buffer.
            counted = self._edit_count - self._inline_chunks
            if counted + count > _EDITS_MAX or self._edit_bytes + size > _BYTES_MAX:
                raise InvalidArgument(
                    "a transaction holds at most 100,000 edits and 64 MiB;"
                    " split the work into several"
                )
            self._edit_count += count
            self._edit_bytes += size
            self._conversation.unsent += edits
            if self._conversation.first_edited is None:
                self._conversation.first_edited = first

    def _ask(self, operation: Request, timeout: float | None = None) -> Reply:
        with self._lock:
            if self._state != "open":
                raise _over()
            reply = self._conversation.read(operation, timeout)
            self._edit_count += reply.query.edits
            self._edited.by_query |= reply.query.edits > 0
            return reply

    def _links(self, request: Request) -> Iterator[Link]:
        while True:
            page = self._ask(request).links
            yield from map(_values.decode_link, page.links)
            if not page.cursor:
                return
            request.links.cursor = page.cursor

    def _entities(self, request: Request) -> Iterator[Entity]:
        while True:
            page = self._ask(request).entities
            yield from (
                _values.decode_entity(found.entity, False, None, _content_size(found))
                for found in page.found
            )
            if not page.cursor:
                return
            request.scan.cursor = page.cursor

    def _exists(self, missing_ok: bool, links: bool) -> Callable[[str], bool]:
        return lambda name: missing_ok or self._branch._has_prop(name, links, self)

    def _finds_prop(self, name: str, links: bool) -> bool:
        request = _frame_request(None, [name], self._edit_count, links)
        while True:
            page = self._ask(request).frame
            found = any(frame.columns for frame in page.frames)
            if found or not page.cursor:
                return found
            request.frame.cursor = page.cursor

    def _rows(self, request: Request) -> "Rows":
        """A whole frame. In a fork, what that inherits is fetched only if it has not been kept."""
        from branchgraph._frames import Rows

        def rows(pages: list[FramePage], field: str = "frames") -> Rows:
            frames = [frame for page in pages for frame in getattr(page, field)]
            return Rows.decode(frames, request.frame.links)

        pages = self._frame_pages(request, ReadFrame.CHANGES)
        if not pages[0].HasField("inheritance"):
            return rows(pages)
        inherited = self._inherited.get(
            pages[0].inheritance,
            request.frame,
            lambda: rows(self._frame_pages(request, ReadFrame.INHERITED)),
        )
        return inherited.changed(rows(pages, "dropped"), rows(pages))

    def _frame_pages(self, first: Request, part: "ReadFrame.Part") -> list[FramePage]:
        request = Request(edits_seen=first.edits_seen, frame=first.frame)
        request.frame.part = part
        pages: list[FramePage] = []
        while True:
            page = self._ask(request).frame
            if request.frame.part == ReadFrame.CHANGES and not page.HasField("inheritance"):
                pages, request.frame.part = [], ReadFrame.WHOLE  # The node has started afresh.
            pages.append(page)
            if not page.cursor:
                return pages
            request.frame.cursor = page.cursor

    def _frames_of(self, ids: list[str], request: Request) -> Iterator[Frame]:
        done = 0
        while done < len(ids):
            request.frame.ids[:] = ids[done : done + _IDS_PER_FRAME]
            page = self._ask(request).frame
            yield from page.frames
            done += len(request.frame.ids) - page.ids_left


def _frame_request(
    type: str | None, props: list[str] | None, edits_seen: int, links: bool
) -> Request:
    request = Request(edits_seen=edits_seen)
    request.frame.SetInParent()
    request.frame.links, request.frame.only_props = links, props is not None
    request.frame.props.extend(props or ())
    if type is not None:
        request.frame.type = text("a type", type)
    return request


def _content_size(found: Found) -> int | None:
    return found.content_size if found.HasField("content_size") else None


def _over() -> InvalidArgument:
    return InvalidArgument(
        "the transaction is over; begin another, and read listings before it ends, as with list()"
    )


def _listing(id: str, type: str | None, edits_seen: int, incoming: bool) -> Request:
    request = Request(edits_seen=edits_seen)
    request.links.id, request.links.incoming = text("an id", id), incoming
    if type is not None:
        request.links.type = text("a link's type", type)
    return request


def _entity(
    id: str, type: str, props: Props | None, content: bytes | None, kept: bool
) -> graph_pb2.Entity:
    entity = graph_pb2.Entity(id=text("an id", id), type=text("a type", type), kept=bool(kept))
    encode_props(props, entity.props)
    if content is not None:
        entity.content = content_bytes(content)
    return entity


def _fill(change: SetProps, id: str, props: Props) -> None:
    change.id = text("an id", id)
    encode_props(props, change.props)


def link_edit(source: str, type: str, target: str, props: Props | None, key: str | None) -> Edit:
    # The letter tells it from the hashes that imports once used for keys.
    link = _link(source, type, target, "k" + secrets.token_hex(8)[1:] if key is None else key)
    encode_props(props, link.props)
    return Edit(link=link)


def _link(source: str, type: str, target: str, key: str) -> graph_pb2.Link:
    return graph_pb2.Link(
        source=text("a link's source", source),
        type=text("a link's type", type),
        target=text("a link's target", target),
        key=text("a link's key", key),
    )
