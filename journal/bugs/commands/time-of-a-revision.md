# A read at the time of a revision missed it

**Found by.** A model, testing independently.

**How it showed.** `get --at` with the time that `history` had printed gave the state before that change.

**Cause.** The time was cut down to milliseconds.

**Fix.** A revision has the first microsecond at which a read holds it, and the command and the Python client show that. The milliseconds are rounded up.

**Cost.** `history` prints three more digits.

**Tests.** `TrueSnapshotsTest.theTimeOfARevisionReadsBackItsState`.
