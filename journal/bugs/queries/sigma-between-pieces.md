# toLower gave a sigma the wrong form in long text

**Found by** a model, reading the code.

**How it showed.** Greek names joined by commas came out wrong near every 256th character.

**Cause.** The text was converted in pieces, and the small sigma depends on its neighbours.

**Fix.** `LetterCase` settles each sigma first, on the whole text, by Unicode's rule for a final sigma.

**What did not work.** Overlapping pieces would only have moved the cap.

**Cost.** Java goes by word boundaries, so a sigma before a hyphen or digit may differ from before.

**Test.** `ExpressionsTest.aSigmaHasItsRightFormAnywhereInALongText`.
