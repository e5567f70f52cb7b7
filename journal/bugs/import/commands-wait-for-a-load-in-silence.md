# Commands hung without a word while a load held one branch

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** `check` of the whole cluster, `digest` and `diff` printed nothing for minutes while one fork was being loaded. So did an import into a branch that a killed import still held.

**Cause.** They took the newest stamp, which the held shards do not serve, and retried patiently.

**Fix.** Those three take a loading branch at the stamp below its load. The load is undecided, so that snapshot has every acknowledged commit.
Any other command that has run for a second asks which branches are loading, and says so if one of its arguments names one. That is in `ClientCommand`, so no command has to remember it.

**Cost.** One more call for a command that takes over a second. It is asked once, so a load that opens later is named only by the error at the timeout.

**Test.** `BesideLoadTest.checkDigestAndDiffWorkBesideALoad` and `ImportByFilesTest.importSaysWhichLoadItWaitsFor`.
