"""A session's gRPC connection, for the calls that are no transactions."""

import os
import secrets
import threading
from collections.abc import Iterator
from typing import Any

import grpc

from branchgraph._config import Config
from branchgraph._errors import InvalidArgument

_OPTIONS = [
    ("grpc.max_receive_message_length", 128 << 20),
    ("grpc.max_metadata_size", 1 << 20),
    # A connection shared between channels would also share its reconnection backoff.
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    # Whether a node is lost is decided by the session, so these pings never time out.
    ("grpc.keepalive_time_ms", 15_000),
    ("grpc.http2.max_pings_without_data", 0),
    ("grpc.keepalive_timeout_ms", 86_400_000),
    ("grpc.http2.ping_timeout_ms", 86_400_000),
]

# gRPC's threads and sockets belong to the first process that opens a channel.
_grpc_process: int | None = None


def require_unforked() -> None:
    """Refuses at once what would otherwise hang until the timeout."""
    if _grpc_process is not None and _grpc_process != os.getpid():
        raise InvalidArgument(
            "this process was forked from one that had connected, and gRPC does not survive fork();"
            " use threads, or start processes with multiprocessing.get_context('spawn')"
        )


class Channel:
    """Connects when first needed.

    gRPC's own pings need no interpreter. The node counts them for the session that has named this
    channel as its `pinger`, so transactions stay open while compiled code holds Python's lock.
    """

    def __init__(self, address: str, config: Config) -> None:
        self.pinger = secrets.token_hex(16)
        self.is_pinging = False
        self._target = f"dns:///{address}"
        self._ca = config.ca
        self._headers = [("authorization", f"Bearer {config.token}")]
        self._lock = threading.RLock()
        self._channel: Any = None
        self._pings: Any = None
        self._closed = False

    def start(self, method: str, request: bytes, timeout: float) -> Any:
        """Returns the call's future, or None once it is closed."""
        with self._lock:
            self.keep_pinging()
            if self._closed:
                return None
            call = self._channel.unary_unary(f"/branchgraph.v1.{method}")
            return call.future(request, timeout=timeout, metadata=self._headers)

    def keep_pinging(self) -> None:
        """gRPC pings only while a call is open, so this opens a stream that says nothing."""
        with self._lock:
            if self.is_pinging or self._closed:
                return
            self._channel = self._channel or self._connect()
            over = threading.Event()

            def silence() -> Iterator[bytes]:
                over.wait()
                yield from ()

            def on_end(pings: object) -> None:
                over.set()
                self.is_pinging &= pings is not self._pings

            self._pings = self._channel.stream_stream("/branchgraph.v1.Transactions/Session")(
                silence(),
                metadata=[*self._headers, ("branchgraph-pings", self.pinger)],
                wait_for_ready=True,
            )
            self.is_pinging = True
            self._pings.add_done_callback(on_end)

    def reconnect(self) -> None:
        """For a connection that may have died alone. Calls under way stay on the old one."""
        with self._lock:
            if self._pings is not None:
                self._pings.cancel()
            self._channel, self.is_pinging = None, False
            self.keep_pinging()

    def close(self) -> None:
        with self._lock:
            self._closed = True
        if self._channel is not None:
            self._channel.close()

    def _connect(self) -> Any:
        global _grpc_process
        _grpc_process = os.getpid()
        if not self._ca:
            return grpc.insecure_channel(self._target, _OPTIONS)
        credentials = grpc.ssl_channel_credentials(self._ca.encode())
        return grpc.secure_channel(self._target, credentials, _OPTIONS)
