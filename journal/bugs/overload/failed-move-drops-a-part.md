# A move that failed took a part of an image with it

**How it showed.** In a tenth of the whole test, 12,000 lists a second went to the shards for 40 s, beginning in the partition. The holder of those lists was never cut off. No answer was wrong.

**Cause.** It had answered late, so its part was being copied to another node. That scan met a shard without a majority and failed, and the keeper then released the old holder as if the move had succeeded.
Nor did it renew the old holder's lease during a move, which may take longer than the lease's 45 s.

**Fix.** The old holder stays if the move fails, and the next try waits as after any failure. Its lease is renewed throughout.

**Cost.** None.

**Test.** `PreparedImageTest.aLateHolderServesOnIfItsPartCannotBeMoved`, in which the image served under half of the reads before. No test has a move that outlasts a lease.
