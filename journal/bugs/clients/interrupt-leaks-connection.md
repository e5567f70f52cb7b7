# Ctrl-C while a connection opened left it running

**How it showed.** The connection and its two threads outlived `close()`.

**Cause.** A session started its threads in its constructor, before its owner had a reference to it.

**Fix.** `Session.open` first has the owner note it, and ends it if the opening is interrupted.

**Cost.** None.

**Test.** `test_an_interrupt_while_a_connection_opens_leaves_no_thread_after_close` interrupts at every point.
