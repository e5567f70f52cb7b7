# A fork could inherit a load that was not decided

**Found by.** A model that had not written loads, trying each call on a held branch of real processes. The manual said that forks wait, and no test tried one.

**How it showed.** The fork succeeded, above the load's stamp. Nobody could read it, and every backup of the cluster waited until the load had ended.
If its parent had no rows yet, it also passed for empty and could be loaded itself. An id in both loads then had the type of one row and the content of the other, where a commit would have been refused.

**Cause.** A fork only closes a stamp on the parent's shards, and reads nothing. The hold stops reads and commits, but no barrier.

**Fix.** The branch's row says from the load's beginning to its decision that one is under way, and a fork's update refuses any stamp above the last readable one. The mark comes before the load's stamp is chosen, so no fork slips in between.
A name that is taken is still reported first, since the parts of an import and the benchmark's generators find each other that way.

**Cost.** Forks also wait for the second or so in which a large import learns that its branch is not empty.

**Test.** `ForkDuringLoadTest`, on 100 seeds.
