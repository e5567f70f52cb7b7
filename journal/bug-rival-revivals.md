# A second revival that missed the first mixes two histories

**Found by** a model, testing the copy that [lost nodes keep](bug-lost-majority-returns.md).

**How it showed.** Node 1 was revived and went down. Node 2 was then revived from its old folder, and node 1 came back. It erased the commits that it had taken, and set nothing aside.
A wider test showed more: where the first history had nodes of its own, the second survivor halted on a catalog with rows of both, or a leader lacked committed entries.

**Cause.** Both revivals leapt to the same epoch and counted on from the same figures. So versions, terms, incarnations and the count of revivals were equal and meant different things, and a node applied one catalog's changes to the other.

**Tried, and undone.** In 19596b2e the catalog listed its own revivals by their time, and no changes passed between different lists. A node that met a later list without its own last revival set its whole folder aside,
and joined as an empty one. That cured the case on three nodes. A model that tested the fix then ran six: nodes that had only heard of the first revival set their folders aside too, and with them every replica of
six shards that neither revival had named. Their commits were from before any fault, and nobody had given them up. That is worse than this bug, and grows with the cluster.

What stays of it: the revival's number leaps at random, and incarnations start from it, so the first history's members cannot reach the second's. Clients' kept reads differ by that number too.

**Left to try.** The same lists, but a node gives up only its copy of the catalog and the replicas of groups that the superseded history revived, moved or split. Its catalog version then goes backwards, which nothing else allows.
A random identity alone does not say who gives way: each history named the other's node as lost, so only a clock can order them. An epoch from the clock does not fit in 23 bits.

**Test.** `RevivalOfShardsTest.aSecondRevivalFromAnotherSurvivorSetsTheFirstOnesStoreAside` is marked as expected to fail. `aNodeThatMissedOnlyTheLaterOfTwoRevivalsInARowKeepsItsFolder` shows that revivals in a row are no rivals.
