# The catalog had no leader after a missed change of members (open)

**Found by** a model, checking its own fix.

**How it showed.** Of four nodes, n1 was stopped, n3 was taken back from retirement, and n0 retired and stopped. Then n2 was killed and n1 started. In one of two runs the shards recovered, but the catalog had no leader for the remaining 40 s. One run on 0.4.0 had a leader.

**Cause.** It is not traced. It may come from the refusal of retired keys, since n1 still took n3 for retired.

**Fix.** None was tried yet.

**Cost.** None.

**Test.** None yet.
