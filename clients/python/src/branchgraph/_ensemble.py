"""The same store of many branches as one, whose arrays have a first dimension `branch`.

Each branch's chunks are served as they are: a first dimension of length 1 changes no byte.
"""

import json
import re
import struct
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Any

from branchgraph import _chunks, _compare
from branchgraph._errors import InvalidArgument
from branchgraph._store import Keys, Layout, SnapshotKeys

if TYPE_CHECKING:
    from branchgraph._branch import Branch, When

Metadata = dict[str, Any]

_DIMENSION = "branch"
_DOCUMENT = "zarr.json"
_GZIP_TIME = re.compile(rb"(?<=\x1f\x8b\x08\x00).{4}", re.DOTALL)

# Readers decode values by these attributes, so they must agree. Any other that differs is dropped.
_DECODING = {
    *("units", "calendar", "scale_factor", "add_offset", "_FillValue", "missing_value"),
    *("_Unsigned", "_Encoding", "dtype"),
}


def members(branches: "list[Branch]", id: str, at: "When | None") -> list[SnapshotKeys]:
    """Each branch's store, in the order of the names."""
    if not branches:
        raise InvalidArgument("name at least one branch")
    ordered = sorted(branches, key=lambda branch: branch.name)
    if at is not None:
        with ThreadPoolExecutor(_chunks.UNDER_WAY_MAX) as threads:
            return list(threads.map(lambda branch: SnapshotKeys.at(branch, id, at), ordered))
    rows = _compare.rows(ordered[0]._nodes, [branch._ref for branch in ordered], [id], [])
    by_name = {row.branch: row for row in rows}
    found = ((branch, by_name[branch.name]) for branch in ordered)
    return [SnapshotKeys(branch, id, row.stamp, row.props) for branch, row in found]


class EnsembleKeys(Keys):
    def __init__(self, members: list[SnapshotKeys]) -> None:
        self.id = members[0].id
        self._members = members
        self._layout = Layout({})
        self._names: dict[str, bytes] = {}
        """The one chunk of each group's coordinate `branch`."""
        self._stacked: dict[str, Metadata] = {}
        """By folder, the key encoding of each array that has gained the dimension."""
        self._checked: set[str] = set()
        self._join_metadata()

    def __repr__(self) -> str:
        return f"{self.id!r} of {len(self._members)} branches"

    def identity(self) -> object:
        return tuple(member.identity() for member in self._members)

    def layout(self) -> Layout:
        return self._layout

    def _join_metadata(self) -> None:
        first = self._members[0]
        for member in self._members:
            if odd := member.layout().documents.keys() ^ first.layout().documents.keys():
                raise self._refusal(member, f"only one of them has {min(odd)}")
        for key in first.layout().documents:
            if not key.endswith(_DOCUMENT):
                raise InvalidArgument(f"{self.id!r} is of Zarr 2; write it with zarr_format=3")
            folder, node = key.removesuffix(_DOCUMENT), self._common(key)
            node.pop("consolidated_metadata", None)
            if node["node_type"] == "array":
                self._add_array(folder, node)
            else:
                self._add(folder, node)

    def _common(self, key: str) -> Metadata:
        """What the branches agree on."""
        variants = {member.layout().documents[key]: member for member in self._members}
        first = self._members[0].layout().documents[key]
        common: Metadata = json.loads(first)
        attributes = common.pop("attributes", {})
        essential = _essentials(json.loads(first))
        for document, member in variants.items():
            other = json.loads(document)
            for name, value in _essentials(other).items():
                if essential[name] != value:
                    raise self._refusal(member, f"they differ in '{name}' of {key}")
            theirs = other.get("attributes", {})
            attributes = {
                name: value
                for name, value in attributes.items()
                if name in theirs and _text(theirs[name]) == _text(value)
            }
        return {**common, "attributes": attributes}

    def _refusal(self, member: SnapshotKeys, reason: str) -> InvalidArgument:
        return InvalidArgument(
            f"the stores {self.id!r} of {self._members[0].branch.name!r} and"
            f" {member.branch.name!r} do not make one dataset, since {reason}; open them one by one"
        )

    def _add(self, folder: str, node: Metadata) -> None:
        self._layout.documents[folder + _DOCUMENT] = json.dumps(node)
        if node["node_type"] == "array":
            self._layout.arrays[folder] = folder + _DOCUMENT

    def _add_array(self, folder: str, array: Metadata) -> None:
        *group, name = folder[:-1].split("/")
        dimensions = array.get("dimension_names") or [None] * len(array["shape"])
        if _DIMENSION in (name, *dimensions):
            raise InvalidArgument(f"{self.id!r} has an array or dimension 'branch'; rename that")
        if dimensions != [name]:  # A dimension's own coordinate serves all branches.
            self._stacked[folder] = array["chunk_key_encoding"]
            array["shape"].insert(0, len(self._members))
            array["dimension_names"] = [_DIMENSION, *dimensions]
            _widen(array["chunk_grid"], array["codecs"])
        self._add(folder, array)
        coordinate = "/".join([*group, _DIMENSION]) + "/"
        if folder and coordinate not in self._layout.arrays:
            metadata, self._names[coordinate + "c/0"] = _coordinate(
                [member.branch.name for member in self._members]
            )
            self._add(coordinate, metadata)

    def read(self, key: str, start: int = 0, end: int | None = None) -> tuple[bytes, int] | None:
        folder = self._layout.array_of(key)
        if key in self._layout.documents:
            return super().read(key, start, end)
        elif folder is None:
            return None
        elif key in self._names:
            return self._names[key][start:end], len(self._names[key])
        elif folder not in self._stacked:
            self._require_shared(key)
            return self._members[0].read(key, start, end)
        numbers = re.findall("[0-9]+", key[len(folder) :])
        encoding = self._stacked[folder]
        is_chunk = numbers and key == folder + _key(encoding, numbers)
        if not is_chunk or int(numbers[0]) >= len(self._members):
            return None
        return self._members[int(numbers[0])].read(folder + _key(encoding, numbers[1:]), start, end)

    def _require_shared(self, key: str) -> None:
        def chunk(member: SnapshotKeys) -> str:
            return member.reading(lambda tx: _chunks.ask(tx, self.id, "/" + key, 0, 0).chunk)

        if key not in self._checked:
            with ThreadPoolExecutor(_chunks.UNDER_WAY_MAX) as threads:
                chunks = list(threads.map(chunk, self._members))
            others = {
                each: member
                for member, each in zip(self._members, chunks, strict=True)
                if each != chunks[0]
            }
            first = self._without_times(self._members[0], key) if others else None
            for member in others.values():
                if first is None or first != self._without_times(member, key):
                    raise self._refusal(member, f"their coordinates differ in {key}")
            self._checked.add(key)

    def _without_times(self, member: SnapshotKeys, key: str) -> bytes | None:
        """A chunk under gzip, whose headers say when it was written. None for any other."""
        array = json.loads(self._layout.documents[f"{self._layout.array_of(key)}{_DOCUMENT}"])
        found = member.read(key) if 'gzip"' in json.dumps(array["codecs"]) else None
        return None if found is None else _GZIP_TIME.sub(bytes(4), found[0])

    def _chunk_keys(self, prefix: str) -> list[str]:
        return [key for key in self._all_chunk_keys() if key.startswith(prefix)]

    def _all_chunk_keys(self) -> Iterator[str]:
        yield from self._names
        for number, member in enumerate(self._members):
            for key in member._chunk_keys(""):
                folder = self._layout.array_of(key)
                if folder is not None and folder in self._stacked:
                    rank = len(json.loads(member.layout().documents[folder + _DOCUMENT])["shape"])
                    numbers = re.findall("[0-9]+", key[len(folder) :])[:rank]
                    yield folder + _key(self._stacked[folder], [str(number), *numbers])
                elif folder is not None and number == 0:
                    yield key


def _text(value: Any) -> str:
    """Unlike the values themselves, these are equal for NaN."""
    return json.dumps(value, sort_keys=True)


def _essentials(node: Metadata) -> dict[str, str]:
    fields = ("node_type", "shape", "data_type", "chunk_grid", "chunk_key_encoding", "fill_value")
    found = {name: node.get(name) for name in (*fields, "codecs", "dimension_names")}
    if node["node_type"] == "array":
        found.update({name: node.get("attributes", {}).get(name) for name in sorted(_DECODING)})
    return {name: _text(value) for name, value in found.items()}


def _key(encoding: Metadata, numbers: list[str]) -> str:
    is_default = encoding["name"] == "default"
    separator = encoding.get("configuration", {}).get("separator", "/" if is_default else ".")
    return str(separator.join(["c", *numbers] if is_default else numbers or ["0"]))


def _widen(grid: Metadata, codecs: list[Metadata]) -> None:
    """Gives the chunks a first dimension of length 1."""
    if "chunk_shape" not in grid["configuration"]:
        raise InvalidArgument("only arrays with regular chunks can be read across branches")
    grid["configuration"]["chunk_shape"].insert(0, 1)
    _widen_codecs(codecs)


def _widen_codecs(codecs: list[Metadata]) -> None:
    for codec in codecs:
        settings = codec.get("configuration", {})
        if codec["name"] == "transpose":
            settings["order"] = [0, *(axis + 1 for axis in settings["order"])]
        elif codec["name"] == "sharding_indexed":
            _widen(codec, settings["codecs"])
            _widen_codecs(settings["index_codecs"])


def _coordinate(names: list[str]) -> tuple[Metadata, bytes]:
    metadata = {
        "zarr_format": 3,
        "node_type": "array",
        "shape": [len(names)],
        "data_type": "string",
        "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [len(names)]}},
        "chunk_key_encoding": {"name": "default", "configuration": {"separator": "/"}},
        "fill_value": "",
        "codecs": [{"name": "vlen-utf8", "configuration": {}}],
        "attributes": {},
        "dimension_names": [_DIMENSION],
    }
    texts = (struct.pack("<I", len(name.encode())) + name.encode() for name in names)
    return metadata, struct.pack("<I", len(names)) + b"".join(texts)
