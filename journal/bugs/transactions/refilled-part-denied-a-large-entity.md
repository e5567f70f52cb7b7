# A refilled part of an image could deny a large entity

**How it showed.** In reading the code, while working out whether two keepers may mark one part. It was in 0.5.0, and no user or run has reported it.

**Cause.** An entity of over 256 KiB has no row, and the seal marks it as unknown from the first window on. A part kept the first mark that came for a hash, which is the earliest only if they come in order.
A part that replaces a lost one gets the marks of later windows before its seal. So if the large entity had changed on `main` since the image's stamp, a fork at that stamp was told that it did not exist.

**Fix.** Of two marks for a hash the earlier window counts, whichever came first.

**Cost.** None.

**Test.** `EntityPartTest.anOmittedEntityStaysUnknownIfItsMarkCameBeforeTheSeal`, which gets an empty page without the fix.
