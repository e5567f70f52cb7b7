"""How to reach a cluster."""

import hashlib
import json
import os
import re
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from branchgraph import _values
from branchgraph._errors import InvalidArgument

_ADDRESS = re.compile(r"([\w.-]+|\[[\w:.%]+]):\d{1,5}", re.ASCII)
_TOKEN = re.compile(r"[!-~]{0,4096}")
TIMEOUT_MAX = 24 * 86_400


@dataclass(frozen=True)
class Config:
    nodes: tuple[str, ...]
    token: str = field(repr=False)
    ca: str
    pinned: bool
    timeout: float
    token_file: str = field(default="", compare=False)
    """The client.json that the token came from, if any."""
    withheld: bytes = b""
    """In place of the token, its digest."""

    def without_token(self) -> "Config":
        return replace(self, token="", withheld=self.withheld or _digest(self.token))

    def with_token(self) -> "Config":
        """Takes a withheld token from this process's connections, or else from its file."""
        if not self.withheld:
            return self
        token = _used_tokens.get(self.withheld)
        if token is None and not self.token_file:
            raise InvalidArgument(
                "a pickled error holds no token; connect() with the token of the process that"
                " raised it, and call resolve() again"
            )
        if token is None:
            token = load(self.token_file, self.nodes, None, self.timeout).token
        return replace(self, token=token, withheld=b"")

    def note_token(self) -> None:
        """Lets `with_token` find it."""
        _used_tokens[_digest(self.token)] = self.token


_used_tokens: dict[bytes, str] = {}


def _digest(token: str) -> bytes:
    """Not the hash that the cluster keeps."""
    return hashlib.sha256(b"withheld\n" + token.encode()).digest()


def load(
    path: str | os.PathLike[str] | None,
    nodes: Iterable[str] | None,
    token: str | None,
    timeout: float,
) -> Config:
    """Reads a client.json, and lets the arguments override it."""
    path = path or os.environ.get("BRANCHGRAPH_CONFIG")
    if not path and nodes is None:
        raise InvalidArgument("pass the path of a client.json, or set BRANCHGRAPH_CONFIG")
    saved = _read(path) if path else {}
    addresses = _values.texts("nodes", saved.get("nodes") if nodes is None else nodes)
    if not addresses:
        raise InvalidArgument("no nodes are named; give at least one as host:port")
    for address in addresses:
        if not _ADDRESS.fullmatch(address):
            raise _values.refusal("a node's address", address, "host:port")
    secret = (saved.get("token") or "") if token is None else token
    if not isinstance(secret, str) or not _TOKEN.fullmatch(secret):
        raise InvalidArgument("the token holds spaces or other stray characters; copy it again")
    return Config(
        nodes=tuple(addresses),
        token=secret,
        ca=_values.text("ca", saved.get("ca") or ""),
        pinned=nodes is not None,
        timeout=min(_values.seconds("timeout", timeout), TIMEOUT_MAX),
        token_file=os.path.abspath(path) if path and token is None else "",
    )


def _read(path: str | os.PathLike[str]) -> dict[str, Any]:
    try:
        saved = json.loads(Path(path).read_bytes())
    except (OSError, TypeError, ValueError) as error:
        message = f"cannot read {path} ({error}); name the client.json that `branchgraph up` wrote"
        raise InvalidArgument(message) from None
    if not isinstance(saved, dict):
        raise InvalidArgument(f"{path} holds no JSON object; is it a client.json?")
    return saved
