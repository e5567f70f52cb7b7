# A cluster that was moved during a refill never started

Found by a model, testing independently. Every folder looked restored, so every member waited for all voters, one of which had gone with its disk.

**Cause.** An answer that a node has no such member counted for nothing, since the node may just not have opened it yet.

**Fix.** The answer now says whether the node's log has ever had that member. If not, there is nothing to wait for, though it counts for no majority. A member that was destroyed still has a trace, so voters that have left excuse nobody. A log that is known to be short keeps waiting, as the other disk may come back.

**Cost.** A folder restored without its tally, beside a second disk that is lost, now goes on from what is left instead of waiting.

**Taken back.** That cost was a loss, so the excuse [is gone](../../design/boots.md). A folder that is moved within one boot is no longer doubted. After a boot, `status` names the emptied node, and `retire --lost` ends the wait.

**Test.** `ClusterMemoryTest.aClusterThatIsMovedWithAnEmptyNodeNeedsNoOperator`, and for a boot `LastCopyTest.aClusterThatBootsDuringARefillStartsOnceTheEmptyNodeIsNamed`.
