# With (?i), a hyphen before a Chinese letter was refused

**Found by** a model, testing independently.

**How it showed.** `(?i)TONE-川` was taken for a range.

**Cause.** The guard against an endless loop in RE2/J looked for a hyphen anywhere.

**Fix.** It reads the tokens, and refuses only what includes one of the nine letters.

**Cost.** None.

**Test.** `RegexTest.onlyLettersThatTheLibraryCannotFoldAreRefused`.
