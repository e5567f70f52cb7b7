# Three choices of an operator give up acknowledged commits

**Found by** a model, reading the code.

**How it shows.** A and B hold a commit, A is rolled back, and B is named in `retire --lost`. The shard goes on without the commit, and nothing says so. `--trust-disk-after-boot` does the same without the command. `revive` loses commits too, but quarantines the branches.

**Cause.** Each tells a shard to go on although no running replica can vouch for its log.

**First fix, in part.** The commit is on no disk that answers, so it cannot be kept. But a node often knows that its log is short, from its tally in memory or among its notes, and it only logged that. It now keeps the fact in a file until it has caught up, and reports it. `retire --lost` then lets the catalog go on, quarantines the branches on the shards that the two nodes share, and only then lets those shards go on. In the other order a client could build on half a commit in between. Without such a report, the command says what a rollback would have cost.

**The rest.** A machine that was rolled back whole has the disk, the notes and the empty memory of one that lost power at the time of the snapshot, and C has seen nothing later. So the quarantine has to follow every power cut after which a node is given up, also where nothing is lost. That was first rejected for its cost, but the operator is at the keyboard already. It now covers each waiting shard that lacks a majority of folders which are known to be current, in `retire --lost` and in `revive`.

Two more ways led past it. The word went to nodes that had not answered the survey, whose replicas nobody had looked at; those are no longer told. And a revival of the catalog ended the wait before it was written, so a second try would have found nothing to quarantine; it now ends it afterwards.

The quarantine needs the catalog, which may wait for several nodes, so the command takes several.

`--trust-disk-after-boot` is the operator's statement that no machine is rolled back, and it does not trust a log that is known to be short. B halts if it ever returns, and keeps the commit.

**Cost.** One `revive --accept-branch` after each such command, and a majority of the catalog. The catalog's own last changes have no quarantine.

**Test.** `UnseenRollbacksTest.aNodeThatIsDeclaredLostBesideARolledBackVolumeLeavesItsBranchesQuarantined` has the scene of the formerly marked test. `soDoesOneBesideAMachineThatWasRolledBackWhole` boots the machine too, and `aRevivalQuarantinesTheShardsThatOnlyStopWaiting` covers `revive`. Also `SealTest.aLogThatWasFoundShortStaysSoOverBootsUntilItIsRenewed`.
