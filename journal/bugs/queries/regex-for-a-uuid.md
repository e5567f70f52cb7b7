# The usual expression for a UUID was refused

**Found by** a model, testing independently.

**How it showed.** Five counts in a row were "too high".

**Cause.** A regular expression over the text guessed which counts nest.

**Fix.** `RegexSource` cuts it into tokens, and sizes it with a stack.

**Cost.** None.

**Test.** `RegexTest.countsInARowAddUpAndOnlyNestedOnesMultiply`.
