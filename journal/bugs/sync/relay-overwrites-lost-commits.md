# A relay overwrites a mirror that is ahead, without `--take-over`

**Found by** a model, testing independently.

**How it showed.** A source and its relay went back to cold copies. Two ordinary syncs then took the lost commit from a third cluster's mirror. So they did after a take-over at the relay alone, and by files.

**Cause.** The source judges a mirror by its own history, which says nothing of snapshots that it only passes on, so those were skipped.

**Fix.** A relay's runs ask the partner to judge, as files already did. The partner looks up which cluster made the mirror's last snapshot, and whether the run's snapshot descends from it, by timelines and by the stamps of restores. Judging at the relay was dropped: the holdings do not say where a snapshot was made, and a relay that went back has never heard of the lost timeline.

**Cost.** A take-over has to be repeated at each hop. A partner of release 0.4.0 does not judge. A branch with no commits of that cluster in its own line still replaces the mirror, as any new branch of the name does, and a rollback that kept the source's timeline is seen only once the source has recorded it.

**Test.** `LastCopiesTest.aRelayedMirrorThatIsAheadNeedsATakeOver`.
