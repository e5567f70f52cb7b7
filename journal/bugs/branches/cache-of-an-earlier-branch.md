# A fork of the past could read the cache of an earlier branch

**Found by** a model, testing independently, by reading.

**Cause.** A fork of a time before its parent began looked in the cache under the parent's id. An erased branch with that id may have left pages there for that time.

**Fix.** The cache is not asked for such a layer, which has nothing.

**Cost.** Such forks take one more step for each read.

**Test.** `InheritedReadTest`, which puts such a page into the cache. No whole cluster has shown the fault.
