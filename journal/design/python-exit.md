# Pipelined commits when Python exits

## The problem

`commit_async` relied on `atexit`. Beside a frozen node, a program that merely ended lost commits and said nothing: executors take no work by then, so the
commits moved to another node one at a time, and their timeouts ran out. A worker that `multiprocessing` has forked ends in `os._exit`, and never waited at all.

## Options

| Option | Verdict |
| --- | --- |
| `threading._register_atexit`, as executors use | Private, and runs before the program's other threads have ended. |
| `multiprocessing.util.Finalize` beside `atexit` | Two mechanisms, and the first also runs before other threads end. |
| Make the collecting thread no daemon | It waits, but nothing runs afterwards to report errors that nobody has read. |
| **One thread that is no daemon, and joins all the others** | Built. Every kind of process waits for it, and threads can still be started. |

After that thread has done its work, `commit_async` commits before it returns, which covers `atexit` handlers and daemons.

`with Pool()` ends its workers by `SIGTERM`, so a worker defers that signal. A handler alone is not enough: Python runs it in the main thread, and
a signal that comes just before that thread blocks on the pool's lock would never be handled, while the parent waits for ever. So a thread reads the wake-up pipe.

A worker can end by itself and get that signal at the same moment. At first an error was marked as reported before it was logged, and once, on Python 3.14, the other thread
ended the process in between. Now it is marked afterwards, and the end waits for whoever is logging it.

Beside a frozen leader all 1,000 commits are now made, in 3.0 s at exit and in 3.4 s with `close()`.
