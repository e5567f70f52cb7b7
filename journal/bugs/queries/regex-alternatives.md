# Alternatives that differ in case matched the wrong rows

**Found by** a model, testing independently.

**How it showed.** `R[0-9]+|[Rr]iver` missed `river`, and in the other order matched `r12`.

**Cause.** RE2/J 1.8, the newest, factors out a first letter that alternatives share, and treats `R` and a case-blind `R` as the same. That was inferred, and confirmed by the fix, which only takes the common start away.

**Fix.** `RegexSource` puts an empty group after each `|`.

**What did not work.** Java's own engine is right, but nothing can stop it while it backtracks.

**Cost.** One instruction for each alternative, and such expressions are compiled twice, since the group would make `a|*` sound.

**Test.** `RegexTest.generatedExpressionsMatchWhatJavaMatches` compares 3,000 expressions with `java.util.regex`.

**A regression.** Rewriting every expression made `(\w|-|\.){1,255}` too large, since the groups also keep alternatives from becoming one class. Now only one that could have a case-blind letter is rewritten. Those still reach the limit sooner than in 0.4.0.
