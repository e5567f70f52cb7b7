# Drivers did not repeat a transaction whose snapshot had expired

**Found by** a model, reading the code.

**How it showed.** Only in the code: `run` repeats a transaction after `Expired`, as when a sweep has outrun it, but Bolt gave a client error.

**Cause.** One code stood for every `Expired`.

**Fix.** It is transient unless the transaction reads the past. The node repeats a lone query three times, as `run` does.

**Cost.** None.

**Test.** `ExpiryTest`, against a scripted node.
