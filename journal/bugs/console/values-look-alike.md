# Different values looked alike in the console

**Found by** a model, testing independently.

**How it showed.** A history showed a change from "3 bytes" to "3 bytes".

**Cause.** Bytes showed as their count, a link without its ends, and a path without its links' props.

**Fix.** Those are shown: bytes by their start and a checksum, and content by its hash.

**Cost.** None.

**Test.** `TrueValuesTest.valuesThatDifferLookDifferent`, in Chromium.
