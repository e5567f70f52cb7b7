# A second revival that missed the first mixes two histories

**Found by** a model, testing the copy that [lost nodes keep](lost-majority-returns.md).

**How it showed.** Node 1 was revived and went down. Node 2 was then revived from its old folder, and node 1 came back. It erased the commits that it had taken, and set nothing aside.
A wider test showed more: where the first history had nodes of its own, the second survivor halted on a catalog with rows of both, or a leader lacked committed entries.

**Cause.** Both revivals leapt to the same epoch and counted on from the same figures. So versions, terms, incarnations and the count of revivals were equal and meant different things, and a node applied one catalog's changes to the other.

**Tried, and undone.** In 19596b2e the catalog listed its own revivals by their time, and no changes passed between different lists. A node that met a later list without its own last revival set its whole folder aside,
and joined as an empty one. That cured the case on three nodes. A model that tested the fix then ran six: nodes that had only heard of the first revival set their folders aside too, and with them every replica of
six shards that neither revival had named. Their commits were from before any fault, and nobody had given them up. That is worse than this bug, and grows with the cluster.

What stays of it: the revival's number leaps at random, and incarnations start from it, so the first history's members cannot reach the second's. Clients' kept reads differ by that number too.

**Fix.** Three rules, and no folder is given up.

1. A revived catalog's version starts from the second of its revival. The later history then has the higher versions, so the other's nodes take it whole, as lost nodes always did, and no version goes backwards. An epoch from the clock does not fit in 23 bits, but the catalog needs only 32 for its counter, and the logs keep their 40.
2. Every replica notes its group's last revival. One that is unwanted under a row with another number is set aside before it is erased, and a gateway forgets the terms of another revival.
3. A revived catalog marks every shard as unconfirmed, and erases none of its replicas until its leader has named the voters (`Relisting`). So shards that the first history moved or split go on where they are. So does one that only the first history revived, if it has a leader before its old members do. Nodes that joined the first history register again.

**Considered.** Without the third rule, a shard that the first history had moved would be left only in `set-aside-*`. Moving it back to the listed members does not work, since a member that has been removed is barred for good.

**A wrong guess.** Raising a node's last incarnation just to that of a confirmed member. The next one was then one that the first history had used for another shard, and was barred: 2 of 4 seeds never refilled.

**Two gaps in the first version,** which a test then showed. A model, testing independently, found the first on real processes too. If a shard's old members are confirmed although the first history had revived it, the row lists the first survivor's former member, which is barred; it now says so, and the steward replaces it.
And a gateway that had meanwhile heard the first history's leader kept its higher term; a leader's status now names its revival.

**Cost.** One change of the catalog for each shard after its revival. If the second survivor's clock is behind the time of the first revival, the first prevails, and the second's commits are set aside. Two revivals in the same second still mix.
While both histories of a shard have a leader and neither is confirmed, both can take commits, and the loser's are set aside. `revive` knows only the listed members of a shard that is unconfirmed.

**Test.** `RevivalOfShardsTest.aSecondRevivalFromAnotherSurvivorSetsTheFirstOnesStoreAside` and `MissedByRevivalTest`. `aNodeThatMissedOnlyTheLaterOfTwoRevivalsInARowKeepsItsFolder` shows that revivals in a row are no rivals.

**What stayed open.** Two histories of an unconfirmed shard both took commits, in 4 of 4 seeds, and two revivals in one second mixed.

**The fix that replaced all this.** In [collect, plan, apply](../../design/revival.md#second-design-collect-plan-apply) a folder that missed a revival cannot revive again while any node is unaccounted for, or any shard would have no replica. If it truly has all shards, its revival gets another random id, and the two never connect. No clock decides.
The attempt in 19596b2e had the right idea, but gave up folders that nobody had named. Now every folder that is given up was named.

**Test now.** `MissedByRevivalTest.commitsAfterAnAttemptAtASecondRevivalAreKept`, `LostNodesReturnTest.rivalRevivalsStayApartUntilTheFoldersOfOneAreEmptied` and `ApplyingARevivalTest`. The tests named further up went with the rules that they checked.
