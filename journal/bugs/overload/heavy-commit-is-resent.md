# A commit that was too heavy for a node was sent again until the timeout

**Found by** a model, while it tested limits.

**How it showed.** A list of 3.9 million integers, on a heap of 256 MiB, ended in `OutcomeUnknown` after the whole timeout. Other transactions on that stream got its `InvalidArgument`.

**Cause.** The node refuses such a message before it is parsed, so it can only end the stream. Both clients took that for a lost node in a commit, and gave the stream's error to every read.

**Fix.** If one unanswered request is large, it gets the refusal; a commit does so once it is resolved as not made. All others have lost their node, and are tried again as usual.

**Cost.** With several large requests under way, all are sent again until the heavy one is alone, or the time is up.

**Test.** `OutcomesTest.aCommitThatIsTooHeavyIsRefusedOnceAndOthersLoseOnlyTheirNode`, and its namesake in `test_outcomes.py`.
