# No warning named a prop that had been removed

**Found by** a model, testing independently.

**How it showed.** After `flow` was renamed, `sum(r.flow)` was 0 with no warning.

**Cause.** A header keeps the props that its entity was created with, and later records override them. The search counted the header alone.

**Fix.** A header's names count only once the entity's records have passed, which may be on the next page.

**Cost.** None.

**Test.** `AcrossAsAloneTest.aPropThatWasRemovedIsMissing`, which failed before.
