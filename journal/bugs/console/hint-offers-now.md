# The hint for a time offered "now", which was refused

**Found by** a model, testing independently.

**How it showed.** Typing it gave an unknown tag.

**Cause.** The hint meant an empty field.

**Fix.** The hint says so. A tag may be called `now`, so the word is not taken over. The manual now also gives the true size of a page, and says what the changes of a fork include.

**Cost.** None.

**Test.** `TrueValuesTest.theHintForATimeOffersOnlyWhatWorks`, in Chromium.
