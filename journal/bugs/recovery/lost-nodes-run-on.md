# Lost nodes that run on acknowledge commits that are set aside

**Still open. Found by** a model, in the simulation.

**How it shows.** One node of three is cut off and revived alone. The other two take a commit. After the heal they set their data aside, and the commit is gone from the cluster.

**Cause.** They are a majority, and no message of the revival has reached them.

**Why there is no fix.** Compare that run with one in which the third node has simply died. The two nodes receive the same messages in both, and must commit in the second, so they commit in the first. Leases from the catalog would not help here, since they are its majority too. A longer wait for a silent peer after a restart would narrow only the case in which they were killed, and would delay every ordinary restart by as much. Their commits cannot be added afterwards, since both histories may have changed one record. See also [the return of a lost majority](lost-majority-returns.md).

**Test.** `LimitsOfRevivalTest.lostNodesThatWereOnlyCutOffAcknowledgeNothingThatIsSetAside`, marked as expected to fail.
