# After an accepted quarantine, a merge took an older base in silence

**Found by** `CampaignTest.promisesHoldUnderFaults`, seed 175 at 98750b92. The rule behind it is older than the faster takeover, which only reshuffled the seeds.

**How it showed.** `main` had removed a link that a study had changed. The merge brought the link back and listed no conflict.

**Cause.** The power failed just after the merge before, and a node was declared lost while shards waited after the boot. That quarantined the branches, and the operator accepted them.
The merge's marker lay in the [damaged stretch](partial-merge-passes-for-deletion.md), so the one before it made the base. But nothing had been lost, and from the older base the removal looked like no change.
The first guesses, a stale read and a merge that ran twice, were wrong: one attempt ran, and a trace of its base showed the older stamp.

**Fix.** Nobody can know whether such a merge is whole, so the answer must not depend on it. A record that only one side has written since they parted merges alike from both bases, unless it was lost, and then the older base is right.
If the sides differ in a record that both have written, the merge is refused as expired, and `--from-fork-point` lists those records. A marker that a base includes no longer counts.
The staged test showed a second hole: `--from-fork-point` listed nothing when the marker that was set aside lay in the source. It now counts as an exchange.

**Ways not taken.**

| Way | Why not |
| --- | --- |
| Prove the merge whole by counting its records | It may also rest on an earlier commit of the target that was lost, so that it wrote nothing there |
| Take both snapshots as bases | Every lost entity becomes a conflict, and a preference would remove its only copy |
| Always refuse | The plain repair, merging again, would need the fork point too |

**Cost.** One more comparison of the sides, only while such a marker matters. The rule goes by entity and since the fork, so it also refuses merges that would have been right, and rebases likewise.
Not covered: both sides merged the same third branch within damaged stretches.

**Test.** `MergeAfterRevivalTest.valuePutBackAfterADoubtfulMergeIsNotPassedOver`.
