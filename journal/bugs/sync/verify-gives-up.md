# `--verify` gave up in an outage, or when another sync had overtaken it

**Found by.** a model, testing independently, in two forms.

**How it showed.** `--verify` and `--apply` failed after two minutes of an outage that a sync outlasts. And `--verify` failed with "has no snapshot at stamp" if a later sync had reached a mirror first.

**Cause.** Only `Pump` made its remotes patient. And a run that is outdated counts as published, though the partner never stores its stamp.

**Fix.** Every `Partner` and restore is patient, and the steps of a sync share one patient source. The comparison takes each mirror as it is now, and the source at that stamp if it is later.

**Tests.** `LongOutageTest.filesAndTheComparisonOfDigestsWaitForIt`, and `OverlappingSyncsTest.oneThatWasOvertakenIsVerifiedAtTheStampThatItsMirrorHasReached`.
