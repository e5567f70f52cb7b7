# An option took the field `Q` in rows that lacked `q`

**Found by** a model, testing independently, on b2a09857.

**How it showed.** With `--ignore-column q`, rows of JSON that left `q` out lost their `Q`.

**Cause.** Each set of keys has a header of its own, and each falls back to any case.

**Fix.** A name falls back to another case only if no row of the file spells it exactly.

**Cost.** A file in which a name is found in another case is read once more.

**Test.** `MeantColumnsTest.aFieldThatARowLeavesOutIsNotTakenForOneInAnotherCase`.

**Found later** by a model that tested the fix. The rule also hid ends and types, so a row with `To` beside rows with `to` became an outlet. It now holds only for the options that name props. Test: `MeantColumnsTest.aJsonRowMaySpellItsEndAndTypeInAnotherCase`.
