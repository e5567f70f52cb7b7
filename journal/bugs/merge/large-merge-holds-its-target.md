# A large merge made its target unavailable

**Found by** the developers, who listed it as a limit. **One case is still open.**

**Cause.** All its records get one stamp, so the target took no commit until they were copied. Calls that waited longer than their timeout failed.

**Fix.** The spool goes into a [stage](../../design/staged-commits.md) on the target's shards before the freeze. The decision stays in the catalog, and one piece on each shard then adopts the stage.
A shard that has lost its stage says so, and the spool is copied as before. So recovery is unchanged, and a job that an earlier build decided is finished in the old way.

Stages were made for tombstones. They now hold content, their pages keep a read's limit and room, a scan by type ignores its index while one drains, and pruning stays below its stamp.

**Cost.** A third copy on disk until it is drained. Meanwhile the target's shards do not split, and `diff`, `merge` and incremental syncs wait. An earlier build would ignore the adoption, so folders have format 4 and the wire has version 5.

**Other ways.** An ordinary staged commit would have had to pass the freeze, and would have made a second kind of decision for the janitor to recover.

**A busy prop.** The likeliest commit to overtake a merge again and again writes a prop that both sides have changed. While the base, the source and the target have three different values, the preference settles it in the same way whatever the
target's is. `Disputes` checks that, so such a commit no longer spoils the outcome. The conflict is listed with the target's last value, so the receipt is staged last: a stage takes no key twice, since a late copy of the first call could win. That adds one call to every freeze, and a read on each side for such an entity.

**Still open.** A merge that the target's commits have spoilt twice in other ways freezes the target for its third comparison and its copy, since it could otherwise starve. It would have to decide again only what those commits touched, and the search for cuts is not local.
Without room for the stage it also copies under the freeze.

**Test.** `MergeProgressTest.targetOfALargeMergeTakesCommitsMeanwhile` and `StagedMergeTest`. For the busy prop, `MergeProgressTest.targetThatKeepsOvertaking…` and `OvertakenMergeTest.aPropInConflict…`. `MergeProgressTest.soDoesOneThatKeepsMakingNewConflicts` is marked as expected to fail.
