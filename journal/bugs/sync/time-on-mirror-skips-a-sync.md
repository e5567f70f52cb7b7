# A time on a mirror gives an older sync once the right one has expired

**Found by** a model, testing independently.

**How it showed.** A fork kept the first of four nightly syncs. A time after the second gave the first night's graph.

**Cause.** The search took the nearest stamp in a list from whose middle stamps are dropped.

**Fix.** Each published stamp records the one that followed it, and a time from there on is `Expired`. Where that is not recorded, the time is refused unless the next snapshot arrived within retention. The copy's `dropped_until` would not do: it also refuses times whose sync is still there.

**Cost.** A field, from cluster version 2 on. Some times of syncs from before that are refused although a tag keeps them; the tag or stamp still works.

**Test.** `LastCopiesTest.aTimeOnAMirrorNeverGivesAnEarlierSyncThanTheLastBeforeIt`.
