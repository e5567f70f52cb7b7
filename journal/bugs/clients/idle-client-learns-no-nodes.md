# An idle client learned no new nodes once its node had restarted

**Found by** a model, testing independently.

**How it showed.** It was lost when the nodes that it knew had retired.

**Cause.** Only an open session tells of other nodes, and only a call opened one.

**Fix.** When its last session has ended, a client tries one node a second until one answers. A client that was given its nodes does not.

**Cost.** One attempt a second while the cluster is down.

**Test.** `OutcomesTest.anIdleClientWhoseSessionHasEndedConnectsAgain` and `test_an_idle_client_whose_session_has_ended_still_learns_of_new_nodes`.
