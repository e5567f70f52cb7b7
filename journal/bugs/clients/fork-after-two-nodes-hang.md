# A fork's outcome was unknown after two nodes hung and restarted

**Found by** a model, testing independently.

**How it showed.** `fork()` with a timeout of 60 s raised `OutcomeUnknown` after 7 s, where 0.4.0 succeeded after 8.

**Cause.** A regression from the rule that a call goes no further once two nodes have died under it. That also stopped the question about its fate.

**Fix.** The rule does not apply to changes to the catalog, which are small.

**Cost.** A change that did end a node would be sent on.

**Test.** `ForkThroughCrashesTest` and `test_fork_through_crashes.py`. Both fail without the fix.
