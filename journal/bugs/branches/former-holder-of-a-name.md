# A cut-off node gave a name's former holder to any client

**Found by.** A model, testing independently.

**How it showed.** A node that was cut off answered a look-up from its copy, so a name led to a branch that had been deleted, also for a client that reached the other nodes.

**Cause.** The answer did not say that it was unconfirmed, so the client had no reason to ask elsewhere.

**Fix.** `BranchInfo.unconfirmed` says so, and the clients then search as they do for a fresh snapshot. A client that reaches no better node gets the old branch. It can read only weak snapshots that report an age over 5 s, or stamps that it names, and can commit nothing.

**Cost.** A cut-off node asks a replica before it answers.

**Other ways.** Refusing every name without the catalog was tried earlier, and [taken back](../../design/deleted-names.md): `FoundingTest` opens a branch while the catalog has no leader. It would also end weak reads for every program that starts during a partition. A node on its own cannot know that a name has passed on, so one of the two promises has to yield there.

**Tests.** `OldCopyTest.aNodeThatIsCutOffSaysThatANameMayHavePassedOn`, `DoubtfulAnswersTest`, `test_names.py`; `Rights` in the campaign.
