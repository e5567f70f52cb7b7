# A large merge made its target unavailable

**Found by** the developers, who listed it as a limit. **One case is still open.**

**Cause.** All its records get one stamp, so the target took no commit until they were copied. Calls that waited longer than their timeout failed.

**Fix.** The spool goes into a [stage](../../design/staged-commits.md) on the target's shards before the freeze. The decision stays in the catalog, and one piece on each shard then adopts the stage.
A shard that has lost its stage says so, and the spool is copied as before. So recovery is unchanged, and a job that an earlier build decided is finished in the old way.

Stages were made for tombstones. They now hold content, their pages keep a read's limit and room, a scan by type ignores its index while one drains, and pruning stays below its stamp.

**Cost.** A third copy on disk until it is drained. Meanwhile the target's shards do not split, and `diff`, `merge` and incremental syncs wait. An earlier build would ignore the adoption, so folders have format 4 and the wire has version 5.

**Other ways.** An ordinary staged commit would have had to pass the freeze, and would have made a second kind of decision for the janitor to recover.

**Busy props.** The likeliest commit to overtake a merge again and again writes a prop that the source has changed. A first fix let such a commit pass only while the prop stayed in conflict, since the outcome is then the same.
Now `LateTargetProps` decides any such prop anew, and corrects the conflicts, the count, the spool and the stage. Where the target is to keep a prop that the merge had written, the merge writes the target's own value.
That is sound because every step that looks at an entity's props as a whole notes its header, and a change to such an entity still spoils the outcome.

A stage took no key twice, since a late copy of the first call could win. Its calls now carry a round, and a shard ignores those of an earlier one. That is a new field in the log, used from cluster version 2 on.
A page of such commits costs five reads of its entities, and one write each to the spool and the stage. The receipt is staged last, which adds one call to every freeze.

**A way not taken.** Removing the record from the spool would be tidier than writing the target's value, but a late copy of its first write would bring it back.

**Still open.** A merge that the target's commits have spoilt twice in other ways freezes the target for its third comparison and its copy, since it could otherwise starve. Links and entities cannot be decided anew one by one, because routes and the search for cuts are not local.
Without room for the stage it also copies under the freeze.

**Test.** `MergeProgressTest.targetOfALargeMergeTakesCommitsMeanwhile` and `StagedMergeTest`. For busy props, `MergeProgressTest.soDoesOneThatKeepsMakingNewConflicts`, `OvertakenMergeTest.anyProps…` and `StageRoundsTest`. `MergeProgressTest.soDoesOneThatKeepsDeletingWhatTheMergeChanges` is marked as expected to fail.
