# A cut-off node could not read the forks made just before the cut

**Found by.** A model, testing independently.

**How it showed.** At five forks a second, those that were acknowledged up to 0.9 s before a cut were `Unavailable` on the node behind it. At one a second all could be read.

**Cause.** Two [savings](../../design/quiet-background.md) for streams of forks. The catalog passed their rows on up to 2 s late, and the parent's leaders promised the fork point without logging it, so followers could not serve it yet.

**Fix.** Both are removed. A fork still does not wait for every node, so one that is cut off within a message's flight of it does not know it.

**Cost.** Each version of the catalog wakes every node again, and each fork logs an entry in each shard of its parent. With other savings, the batches had taken a control lane from 0.9% of a core to 0.4% during the night. Their removal was not measured.

**Tests.** `FeedTest.aNodeThatIsCutOffReadsTheForkThatWasMadeJustBefore`.
