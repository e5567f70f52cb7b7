# The catalog had no leader after a missed change of members

**Found by** a model, checking its own fix.

**How it showed.** Of four nodes, n1 was stopped, n3 was taken back from retirement, and n0 retired and stopped. Then n2 was killed and n1 started. In five runs on real processes n3 always turned its clients away for 30 s. In one, the two nodes' control lanes also never heard each other again, so n1 found no catalog.

**Cause.** There were two, both from the [refusal of retired keys](../branches/retired-nodes-key.md).

1. A newly retired key is refused half a second late, so that its sign-off gets an answer. The whole set of keys waited for that. n1 learned in one step that n0 was out and n3 was back, and so refused n3 for that half second, on the word of a current catalog.
2. A connection that was dialled in that time held its frames back and stayed open. A sender flushes only when it adds the first frame to an empty queue, so once the key was good, nothing ever flushed it.

**Fix.** A key that is taken back is good at once. A connection that holds a frame back is closed.

**What did not work.** I first looked for it in the election, and ran 300 simulated timings without a failure. A simulated stop does not flush the store, so n1 had forgotten that n3 ever retired. With a flush the first cause showed. The second cannot, since the simulation has no real transport. That only the catalog was hit was the clue: each lane has connections of its own.

**Cost.** None.

**Test.** `MissedChangesTest.aNodeThatLearnsOfAReturnAndARetirementAtOnceShutsOutOnlyTheRetired` and `TransportTest.aKeyThatIsTakenBackGetsFramesThoughItWasDialledMeanwhile`. Both failed first.
