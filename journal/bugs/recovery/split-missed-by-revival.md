# The child of a split that a revival missed kept its parent from coming back

**Found by** a model, testing the copy that [lost nodes keep](lost-majority-returns.md).

**How it showed.** Two nodes split a shard while the third was down, and the third was then revived. Back on their old folders, the two never got the shard, and their copies lacked the child's last commits.

**Cause.** The child had no row and an id above the catalog's last, so it passed for one whose row is yet to come. It held its range, and its log was not applied. The next split also got its id, and with it the same terms.

**Fix.** A replica without a row goes once the shard that has its positions was revived from another member. It is set aside first, with its whole log applied, whatever the folder's note of revivals says.
So is any replica that a newly revived catalog does not list. A revived catalog skips 1,000 shard ids.

**Considered.** Skipping the ids alone makes the child look dropped. That would also erase a child on the survivor, which may be the only holder of its range, so a shard now counts as dropped only if no other has its positions.

**Cost.** Shard ids have a gap after a revival of the catalog.

**Test.** `RevivalOfShardsTest.lostNodesWithASplitThatTheSurvivorMissedSetItsChildAsideAndGetTheShardBack`.

**Since then.** [Collect, plan, apply](../../design/revival.md#second-design-collect-plan-apply) lists such children in the revival itself, and `Relisting` is gone. The tests of returning nodes are in `LostNodesReturnTest`.
