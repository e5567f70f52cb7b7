# A sync's listener ran under a monitor, and could crash the simulation's JVM

**Found by** the full test run, which failed on a commit that had passed before. A model traced it.

**How it showed.** A fork of the simulation's tests died of SIGSEGV in `LongOutageTest`, in the compiled `Dealer.carry`. With `-Dsim.seeds=40` it did so at the first try.

**Cause.** The faulting instruction was the release of `Meter`'s monitor. `Meter.count` was `synchronized`, and called the listener, which in this test starts a fiber. A fiber's first step runs on its starter's stack, and at its first wait the JVM moves all monitors of the thread into the continuation. Compiled code then misses the monitor on its thread's lock stack, takes the lock for an inflated one, and follows a null pointer. `MonitorsTest` follows only direct calls, and so did not see it. The first guess, a fault of the compiler, was wrong.

**Fix.** The pump calls its callers' code under a `ReentrantLock`, in `Meter` and `Inspector` alike. The 40 seeds then passed. Callbacks under monitors in other modules have no such check.

**Cost.** Not measured: one lock replaces another.

**Test.** `LongOutageTest` asserts that its listener holds no monitor, and fails each time without the fix.
