# The row of Madrid was refused as a second header

**Found by** a model, testing the fix of [second headers](second-header-with-other-ids.md) independently. No release had it.

**How it showed.** `Madrid,City,Madrid,ES` under `id,type,city,country` needed `--one-header`.

**Cause.** The row repeats one title, and its id ends in the letters of `id`, as `dam_id` does.

**Fix.** The title must be the id's last word: it follows a character that is no letter, or is a capital after a small letter.

**Cost.** `COMID` has the form of `MADRID`, so a header with that title is found only if it repeats two others.

**Test.** `LateFaultsTest.anIdThatMerelyEndsInTheLettersOfItsTitleIsARow`.
