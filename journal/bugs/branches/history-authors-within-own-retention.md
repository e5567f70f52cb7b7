# History dropped its authors within a branch's own retention

**Who found it.** A model, testing independently.

**How it showed.** A branch kept 30 days. Once the cluster's retention had passed, its revisions had no author and were not folded, while the log still named the user.

**Cause.** Two places decided what is folded. The gateway went by the branch's horizon, and the shard by the cluster's.

**Fix.** The shard tells whatever its journal has, and the gateway alone decides.

**Cost.** None.

**Test.** `RebasedNameTest.historyNamesAuthorsWithinABranchsOwnRetention`.
