"""Gets last work done before this process ends, however it was started.

`atexit` will not do. It runs when no more threads can be started, and not at all in a worker that
`multiprocessing` has forked. But every process waits for its threads that are no daemons.
"""

import faulthandler
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterable
from contextlib import suppress


class Thread(threading.Thread):
    """Takes no SIGTERM until Python knows it, since `faulthandler` would drop the signal there."""

    _inherited_mask: Iterable[int] | None = None

    def start(self) -> None:
        try:
            if os.name == "posix":
                # Noted before it changes, since Ctrl-C can cost a call its result.
                self._inherited_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [])
                signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
            super().start()
            self._restore_mask()
        except BaseException:
            # Not `finally`: the interrupt may have hit the restoring itself.
            self._restore_mask()
            raise

    def run(self) -> None:
        self._restore_mask()
        super().run()

    def _restore_mask(self) -> None:
        if self._inherited_mask is not None:
            signal.pthread_sigmask(signal.SIG_SETMASK, self._inherited_mask)


class _Unjoined(Thread):
    """The process waits for it, but a program that joins all threads except daemons must not."""

    _passes_for_daemon = False

    @property
    def daemon(self) -> bool:
        return self._passes_for_daemon

    @daemon.setter
    def daemon(self, value: bool) -> None:
        self._passes_for_daemon = value


def call_before_exit(last_work: Callable[[], None]) -> None:
    """Call it once in a process. If that is ending already, the work is done now."""
    main = threading.main_thread()
    in_main = threading.current_thread() is main
    try:
        if in_main and not main.is_alive():
            raise RuntimeError("threads have been waited for already")
        last = _Unjoined(
            target=_after_all_threads, args=(last_work,), name="branchgraph-exit", daemon=False
        )
        last.start()
        last.daemon = True
    except RuntimeError:
        last_work()


def _after_all_threads(last_work: Callable[[], None]) -> None:
    threading.main_thread().join()
    self = threading.current_thread()
    while others := [
        thread
        for thread in threading.enumerate()
        if thread.is_alive() and not thread.daemon and thread is not self
    ]:
        others[0].join()
    last_work()


def call_before_termination(last_work: Callable[[], None]) -> None:
    """Leaving `with Pool()` ends its workers by SIGTERM.

    Call it at most once in the main thread, and once in any other. A program's own handler is
    left alone.
    """
    is_worker = multiprocessing.parent_process() is not None and os.name == "posix"
    if not is_worker or not _has_handler(signal.SIG_DFL):
        return
    signals, wake_up = os.pipe()
    os.set_blocking(wake_up, False)
    in_main = threading.current_thread() is threading.main_thread()

    def handler(number: int, frame: object) -> None:
        with suppress(BlockingIOError):
            os.write(wake_up, bytes([number]))

    def await_signal() -> None:
        while True:
            byte = os.read(signals, 1)[0]
            if not in_main or (byte == signal.SIGTERM and _has_handler(handler)):
                break
        try:
            last_work()
        finally:
            os._exit(128 + signal.SIGTERM)

    def uninstall() -> None:
        if _has_handler(handler):
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            if (other := signal.set_wakeup_fd(-1)) != wake_up:
                signal.set_wakeup_fd(other)
        elif not in_main and _has_handler(signal.SIG_DFL):
            faulthandler.unregister(signal.SIGTERM)

    Thread(target=await_signal, name="branchgraph-sigterm", daemon=True).start()
    if in_main:
        signal.signal(signal.SIGTERM, handler)
        # The handler alone would wait for the main thread, which may be blocked for good.
        if (earlier := signal.set_wakeup_fd(wake_up, warn_on_full_buffer=False)) != -1:
            signal.set_wakeup_fd(earlier)
    else:
        # Nothing else lets this thread catch a signal. The traceback serves as the wake-up.
        faulthandler.register(signal.SIGTERM, wake_up, all_threads=False)
    os.register_at_fork(after_in_child=uninstall)


def _has_handler(handler: object) -> bool:
    return signal.getsignal(signal.SIGTERM) is handler
