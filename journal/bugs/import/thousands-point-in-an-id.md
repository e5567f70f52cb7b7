# With `--decimal-comma`, the id `1.000` overwrites the entity `1`

**Found by** a model, testing independently.

**How it showed.** A spreadsheet that was saved with tabs had thousands marks in its ids. The row of 1000 went to entity 1.

**Cause.** Only semicolons made a point in an id suspect.

**Fix.** So does `--decimal-comma`. The id is refused until an option says what it is.

**Test.** `NumberSpellingsTest.anIdWithAThousandsPointIsNotTheNumberOne`.
