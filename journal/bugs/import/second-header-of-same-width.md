# A second header of the same width loaded as a row

**Found by** a model, testing independently.

**How it showed.** `id,name,huc` joined with `id,owner,zip` gave an entity `id`, and owners as names.

**Cause.** Only the same set of titles was known as a header.

**Fix.** A row is refused if it repeats the title of the ids, or of both ends, in place or beside another title, and has no number under a word.

**Cost.** A true row such as `id,Indonesian` under `id,name` needs `--no-header`, `--skip-lines` and `--columns`. A second header that spells its ids otherwise cannot be told from a row.

**Tried, or weighed and dropped.** Matching in any case would refuse `ID,Idaho`.

**Test.** `MeantColumnsTest.aSecondHeaderOfTheSameWidthIsRefused`, `aSecondHeaderOfLinksIsRefused` and `rowsThatOnlyResembleThoseFaultsLoad`. `aSecondHeaderThatNamesItsIdsOtherwiseIsRefused` was expected to fail.

**Found later** by a model that tested the fix. `ID,Idaho` under `ID,NAME` was refused. A line that repeats only the title of the ids must now also fill a column that has numbers. Test: `aRowOfTextMayHaveTheTitleOfTheIdsForItsId`. In return, `aSecondHeaderThatSharesOnlyItsIdsWithATableOfTextIsRefused` was expected to fail.

**Closed** by refusing both readings. Each earlier rule tried to tell the header from `ID,Idaho` by the other cells, and each had a counterexample. Now a row whose id is the title of the ids, in any case, is refused until `--one-header` says that it is a row. That costs a table of American states an option. A header that shares no title of ids has the bytes of a row, which the manual says. Tests: the two that were expected to fail, and `aRowWithTheTitleOfTheIdsForItsIdLoadsOnceAnOptionSaysSo`.
