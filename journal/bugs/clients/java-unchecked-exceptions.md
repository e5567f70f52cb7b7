# An unchecked exception in the Java client dropped edits, or hung a call

**Found by** a model, testing independently.

**How it showed.** After a caught `NullPointerException` from `traverseAsync(null)`, the commit succeeded without the edits made before it. A call that failed over to a host name with an underscore never ended.

**Cause.** A read took the unsent edits before it had built its request. A further try runs in a future's callback, which swallowed all but the client's own exceptions, and gRPC throws another for such a name.

**Fix.** Edits stay with the transaction until a request takes them. Any exception of a try fails its call, and a name that gRPC cannot use is an `InvalidArgumentException` that says so.

**Cost.** The list of a request's edits is copied twice.

**Test.** `OutcomesTest.aReadThatThrowsBeforeItIsSentDropsNoEdit`, `aCallEndsIfItsNextNodeHasAnUnusableName`.
