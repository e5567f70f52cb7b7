# One hung disk stalled backups and syncs

**Found by** a model, testing independently.

**How it showed.** All file calls of one node in three stopped returning. Transactions went on, but backups and syncs stood still until the disk came back.

**Cause.** The node's other lanes answered pings, so it passed for slow, and a page could wait there for all of its ten minutes. A node that had failed was avoided for only 5 s.

**Fix.** A call that can be repeated, and has over five minutes left, gives each of its first two nodes 30 s. A node that has left a call unanswered for so long is avoided for five minutes.

**What did not work.** Nothing else was built. Halting a node with a stuck lane would let one long step of a request halt them all. Sharing out every timeout, as sessions do, would fail pages that need most of an ordinary one.

**Cost.** A page that really needs over 30 s is begun up to three times. In the tester's case the two backups now took 36 and 65 s, against 7 s without the fault. The test was written after the fix, and only that case was seen to fail without it.

**Test.** `StalledNodeTest`.
