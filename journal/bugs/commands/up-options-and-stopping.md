# `up` kept options that had failed, and overlooked a stopping node

Found by a model, testing independently. A mistyped JVM option or a taken port broke every later `up`. Beside a node that was still draining, `up` succeeded and left it down.

**Cause.** The description was saved before anything was tried, and a process that existed counted as running.

**Fix.** Changed JVM options are tried first, and a failed `up` restores the description. A node marks its folder when it is told to stop, and `up` waits for it to end.

**Cost.** One JVM start when the options change. A `--node-option` is still tried only when a node starts.

**Test.** `LocalClusterTest.keepsNoOptionThatFailsAndStartsANodeThatWasStillStopping`.
