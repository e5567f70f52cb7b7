# A fork of a mirror moves the partner's clock

**Still open. Found by** a model, testing independently. With a source whose clock was 25 s fast, a fork of its mirror took the stamps of the partner's own `main` into the future, where reads were refused.
Those refusals are gone, since the partner's whole clock now leaps past the mirror's stamps. But so one cluster's clock still moves another's stamps, and for good.

**Cause.** A fork's stamps must lie above its fork point, which is the source's stamp: a lower one names its parent's past. And a backup or a table of several branches closes one stamp on all of their shards.

**What a fix needs.** With one order of stamps, such a fork can only leap, or wait. Waiting refuses the fork for as long as the source is ahead, a month in
`BackupChainTest.partnerWorksOnAMirrorOfAClusterWhoseClockWasOnceAheadAndAgesNothing`, and a partner needs forks most when its source is lost. The third way gives a fork two starting stamps, its own and its parent's.
That changes what reads of the past, merges and sync files mean by a stamp, and I did not try it.

**Test.** `ForeignClockTest.aForkOfAMirrorLeavesThePartnersOwnStampsAlone`, marked as expected to fail.
