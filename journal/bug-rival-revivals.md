# A second revival that missed the first mixed two histories

**Found by** a model, testing the copy that [lost nodes keep](bug-lost-majority-returns.md).

**How it showed.** Node 1 was revived and went down. Node 2 was then revived from its old folder, and node 1 came back. It erased the commits that it had taken, and set nothing aside.
A wider test showed more: where the first history had nodes of its own, the second survivor halted on a catalog with rows of both, or a leader lacked committed entries.

**Cause.** Both revivals leapt to the same epoch and counted on from the same figures. So versions, terms, incarnations and the count of revivals were equal and meant different things, and a node applied one catalog's changes to the other.

**Fix.** The catalog lists its own revivals by their time (`Lineage`). Questions and surveys carry the last one, and no changes pass between different ones.
A node that meets a later lineage which lacks its own sets its whole folder aside and joins as an empty one. The revival's number leaps at random, and incarnations start from it, so the first history's members cannot reach the second's while they still run. Clients' kept reads differ by that number too.

**Considered.** A random identity alone would get the copy made, but not say who gives way. The two histories are symmetric, since each named the other's node as lost, so only a clock can order them. An epoch from the clock does not fit in 23 bits.
Keeping only the store and going on would take the node's catalog version backwards, and leave its log with incarnations of the other history.

**Cost.** A clock that is wrong by more than the time between the revivals makes the first one win; the second's folders are then set aside, and nothing is erased. The whole folder goes, with its replicas of shards that neither revived.
Until it hears of the other, the first survivor serves its own history. Two revivals that were both made by an earlier release still cannot be told apart. The new fields are optional, so the formats and the wire version stay.

**Test.** `RevivalOfShardsTest.aSecondRevivalFromAnotherSurvivorSetsTheFirstOnesStoreAside`. `aNodeThatMissedOnlyTheLaterOfTwoRevivalsInARowKeepsItsFolder` shows that revivals in a row are no rivals.
