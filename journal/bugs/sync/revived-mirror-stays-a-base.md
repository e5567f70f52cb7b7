# After a revival on a partner, a merge took a damaged mirror for its base

**Found by** a model, testing independently.

**How it showed.** A study had merged a sync that the mirror then lost in a revival. Home deleted what that sync had brought, and synced again. The next merge into the study left the deletion out, with no conflict.

**Cause.** The [revival marked the old mirror](sync-builds-on-revived-copy.md) as incomplete, but only syncs read the mark. The base was read from that mirror, and showed the sync before.

**Fix.** The mark also says up to which stamp the copy is whole. A later snapshot of it is no base, so the merge takes another copy or is refused.
It still serves if one side is a fork of that very snapshot, since that side lacks the same records, and the merge then brings them.

A model that tested this fix sent the study home. The damaged snapshot travelled with it as a base, without its mark, and the merge there brought back what home had deleted. Syncs now carry no such base. [It still travelled](damaged-snapshot-travels.md) in other ways.

**Cost.** Such a study must be merged with `--from-fork-point`. A copy that an earlier build marked has no such stamp, so none of its snapshots counts as whole.

**Test.** `RevivedPartnerTest.snapshotThatMayHaveLostRecordsIsNoBaseForAStudyThatMergedIt` and `snapshotThatMayHaveLostRecordsIsNotSentHomeAsABase`.
