# One name with no room for the origin fails the sync of other branches

**Found by** a model, testing independently.

**How it showed.** With a fork whose name had 510 bytes, `sync --branch '*'` failed halfway, and the other forks got no mirrors.

**Cause.** The partner refuses a mirror's name of over 512 bytes, and with it the whole call.

**Fix.** A direct sync leaves such a branch out of its plan, brings all others, and then fails with its name.

**Cost.** That branch still has no mirror, and files, which do not know their origin, are still refused by `--apply`.

**Test.** `LastCopiesTest.aNameWithNoRoomForTheOriginDoesNotStopOtherBranches`.
