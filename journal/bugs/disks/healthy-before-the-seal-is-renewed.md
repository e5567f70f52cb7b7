# Healthy before the seal was renewed

Found by a model, with seed 1071123 of `CampaignTest.promisesHoldUnderFaults` on e5d53eb.

**How it showed.** One node came back with an old folder and caught up, and `status` said healthy. Under a second later the power failed, and another node came
back with an old folder. No group elected a leader again, though two of the three folders were current. Nothing was lost.

**The cause.** A broken seal is renewed at the first full second after all members have caught up. The power failed before that, so the first node doubted itself
again and waited for every voter. The second had been found out and was silent, waiting for a catalog.

**The fix.** Until the seal is renewed the node reports its replicas as doubted, and a cluster with a doubted replica is not healthy. So whoever waits for
health between two faults has really seen the first one end.

**The cost.** Health returns up to a second later after a folder was restored or moved.

**A second case**, found by reading. If the folder's log named a group that the node never opened again, the seal stayed broken for ten minutes, and `status` did not say so.
The timer is gone. The node drops such doubts once it has opened all that a refreshed catalog expects there, with no split under way, and reports its replicas as doubted until then.

**The tests.** `LastCopyTest.aRestoredFolderIsTrustedAgainOnceTheClusterIsHealthy`, which failed on 3 of its 10 seeds, and `aFolderThatNamesAReplicaWhichHasLeftIsTrustedAgainOnceTheClusterIsHealthy`.
