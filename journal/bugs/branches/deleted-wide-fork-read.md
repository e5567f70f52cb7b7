# A deleted fork on two shards still served strong reads

**Found by.** A model, testing independently.

**How it showed.** For over a second after a deletion had returned, strong transactions whose first read asked for over 64 ids succeeded through another node.

**Cause.** Such a read goes to a fixed stamp at once, and so skips the leader's check that the branch lives. The node's copy of the catalog had not heard yet.

**Fix.** A strong transaction's first read heeds the replicas' word that the branch is deleted, as a weak one's does.

**Cost.** None.

**Tests.** `OldCopyTest.aDeletedBranchOnTwoShardsServesNoWideStrongRead`.
