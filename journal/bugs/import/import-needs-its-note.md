# An interrupted import that adds links was refused on another machine

**Found by** a model, testing independently.

**How it showed.** Run again in a new container, it stopped with "this link may correct the link", with the file half loaded.

**Cause.** New links beside unlisted ones are refused if some of the file's links are on the branch already, and the first run had put them there. Only a file on the first machine said so.

**Fix.** The cluster holds that evidence. Such an import tags the branch `unfinished-import-` and the fingerprint of its links before it writes, and deletes the tag at the end. The local note is gone.

**Cost.** Every import lists the branch's tags once, which needs the catalog. The tag of an abandoned import keeps its snapshot until someone deletes it, and a writer who finishes another's import may not be allowed to.

**Weighed and dropped.** No rule on the links alone can work: the branch after the interruption equals one for which the same file is a true correction. An entity as the note would show in digests, exports and merges.

**Test.** `FileCommandsTest.aStoppedImportIsFinishedByRunningItAgain`.
