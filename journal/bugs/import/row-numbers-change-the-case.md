# The hidden index of a pandas frame changes the case of all props

**Found by** a model, testing independently.

**How it showed.** A filtered frame with the columns `ID,FLOW` set a new prop `FLOW`, and left `flow` as it was. `--rename KM=km:double` did the same.

**Cause.** Whether a header is in capitals was judged on all its titles after renaming, with `__index_level_0__` among them.

**Fix.** Row numbers that are left out do not count.

**Weighed and dropped.** Judging the written titles alone would be simpler, but would rename the props of every existing import that renames a column of such a header.

**Tried and taken back.** Counting a column as it is written if its new name only declares a type. A tester showed that existing imports with `FLOW=flow:double` then wrote `km` beside a stale `KM`. So new names count as before, and the manual says so.

**Test.** `NumberSpellingsTest.rowNumbersThatAreLeftOutChangeNoName`.
