# Two imports with `--replace-all` removed each other's rows

**Found by** a model, testing [the fix for two corrections](corrections-remove-each-others-link.md).

**How it showed.** Two such imports ran at once, each listing half of the stored links. Both succeeded, and no link was left.

**Cause.** A listed link was checked only if its source had an edit. With `--replace-all`, links and entities go for the sake of rows anywhere in the files.

**Fix.** After a plan that has removed anything, the import looks for every entity and link that the files list, and plans again if one is missing. So whichever import removes last ends with all its rows.

**Weighed and dropped.** Planning again until nothing is left to remove. That would delete what a writer adds meanwhile, and might never end beside one.

**Cost.** Such an import reads its entities and links once more, and keeps their names in the temporary folder.

That left [the opposite fault](replacements-leave-both-files.md).

**Test.** `TwoReplacementsTest.itsLinksAreThere`, `soAreItsEntities`.
