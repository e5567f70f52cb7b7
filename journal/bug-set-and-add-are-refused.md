# Weak commits that set and add on the same entities are refused

**Still open. Found by** a model, testing independently. One `commit_async` loop set one prop and added to another on the same 8 entities, on 4 shards. With no fault, on a busy machine,
308 to 873 of 3,000 commits ended in `Unavailable` or `OutcomeUnknown`. Without the add all committed. On 0.2.0 only 664 did. With three such clients, adds alone lost 2,119 of 3,000.

**Cause.** Not traced. It is what [the barrier for writes of one record](bug-later-write-loses.md) leaves. A guess from reading: `Escrow` lets up to 256 prepares queue on a prop, and each that
comes back unordered aborts on the other shards and joins that queue again. Neither refusal signals overload, so the client keeps 1,024 commits under way.

**Test.** `BusyGaugesTest.commitsThatSetAndAddAllLand`, marked as expected to fail. With messages delayed by up to 100 ms, 314 of 1,024 commits are refused, and none without the add.
With delays of up to 20 ms all land.
