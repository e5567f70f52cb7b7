# Each short life left a segment behind

Found by a model, testing independently. Ten restarts left eleven segments of 8 MiB.

**Cause.** Each start begins a segment, and a life's first checkpoint drops nothing.

**Fix.** A start that finds its segments less than a quarter full copies their entries to the head, and releases them.

**Cost.** That copy.

**Test.** `ComebackTest.shortLivesLeaveNoSegmentsBehind`.
