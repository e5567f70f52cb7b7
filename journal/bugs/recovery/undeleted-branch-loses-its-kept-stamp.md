# A branch that was undeleted after a revival lost its kept stamp

**Who found it.** A model, testing independently.

**How it showed.** A branch was deleted before a revival and undeleted after it. A retention later `revive` still listed its stamp, and a fork of it was `Expired`.

**Cause.** Deleted branches were quarantined, but got no pin.

**Fix.** Every branch that can still come back gets one. It does not delay the erasure, and goes with it.

**Cost.** One catalog row for each such branch.

**Test.** `KeptStampTest.aBranchThatIsUndeletedAfterwardsKeepsIt`.
