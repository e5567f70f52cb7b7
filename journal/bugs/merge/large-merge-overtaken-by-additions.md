# A large merge missed conflicts with what its target added meanwhile

**Found by** a model, testing independently. `main` rerouted a reach in two commits, and the second came while a large merge compared. The merge committed above both without a conflict:
the reach flowed two ways, and a lake that both sides reached was cut off. Its guess that the limits on props were as unguarded proved right.

**Cause.** A small merge is a transaction, so all that it reads is checked. A large one checks the target's later changes against what it has noted, and three decisions noted too little:
a route rests on all links of its entity, the search for cuts was repeated only for removals, and the limit on props rests on all props.

**Fix.** `Reroutes` notes the header of every entity that it judges, which any change to the entity touches. After an added link or a `keep`, `Cuts` searches below the link, and from all that it had found cut off and reached by the source alone.
An entity that grew in the target, and that the merge writes, is measured again. Noting every read instead was not tried: a long search would spool more than the merge.

**Cost.** Such commits now make a large merge compare again, and after two of them it holds its target. So does any added link once 1,000 cut-off entities are the source's alone.

**Test.** `OvertakenMergeTest`.
