# An import gave up if the cluster had no majority at its start

**Found by** a model that checked the promises under faults.

**How it showed.** Eight imports were begun a second apart, and two of three nodes were then frozen for 30 s. Three exited with `Unavailable`. Nothing was lost, and running them again finished them.

**Cause.** The look-up of the branch and the two calls that begin a `Workspace` had only the client's timeout of 10 s. The later calls go through `Retry`, which waits two minutes.

**Fix.** These go through `Retry` too. Reading every call of an import showed two more, at the end of an import in parts: the stamp for its report, and the digests that a repeated part compares.

**Cost.** An import into a cluster that is stopped fails after two minutes, not 10 s. So it prints what it waits for after each look-up that fails.

**Test.** `ImportOutageTest` freezes the only node until the first call has failed. A first test froze two of three nodes for 12 s, and passed without the fix. The two calls at the end of a part have no test.
