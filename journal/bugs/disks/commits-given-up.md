# Three choices of an operator give up acknowledged commits

**Still open. Found by** a model, reading the code.

**How it shows.** A and B hold a commit, A is rolled back, and B is named in `retire --lost`. The shard goes on without the commit, and nothing says so. `--trust-disk-after-boot` does the same without the command. `revive` loses commits too, but quarantines the branches.

**Cause.** Each tells a shard to go on although no running replica can vouch for its log.

**Fix, in part.** The commit is on no disk that answers, so it cannot be kept. But a node often knows that its log is short, from its tally in memory or among its notes, and it only logged that. It now keeps the fact in a file until it has caught up, and reports it. `retire --lost` then lets the catalog go on, quarantines the branches on the shards that the two nodes share, and only then lets those shards go on. In the other order a client could build on half a commit in between. Without such a report, the command says what a rollback would have cost.

**Why the rest has no fix.** A machine that was rolled back whole has the disk, the notes and the empty memory of one that lost power at the time of the snapshot, and C has seen nothing later. A quarantine would have to follow every power cut after which a node stays down, where nothing is lost. `BootTest` and `PowerCutTest` demand that work goes on there. `--trust-disk-after-boot` is the operator's statement that no machine is rolled back, and it does not trust a log that is known to be short. In both cases B halts if it ever returns, and keeps the commit.

`revive` ends the same wait for the shards that have kept their majority, and does not quarantine those.

**Cost.** A shard that was idle since the snapshot is quarantined too. Beside a folder that is known to be old, the command needs a majority of the catalog.

**Test.** `UnseenRollbacksTest.aNodeThatIsDeclaredLostBesideARolledBackVolumeLeavesItsBranchesQuarantined` has the scene of the formerly marked test. `aCommitThatGoesWithANodeDeclaredLostIsNotSilentlyMissing` now boots the machine too, and is marked as expected to fail. Also `SealTest.aLogThatWasFoundShortStaysSoOverBootsUntilItIsRenewed`.
