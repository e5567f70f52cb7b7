# A merge left links to chunks dangling

**Found by** a model, testing independently.

**How it showed.** A query without types linked a study to all entities of a fork. After the merge, `main` had links to chunks that it lacked.

**Cause.** A merge copies a chunk only for a slot.

**Fix.** Only a slot may begin or end at a chunk, in commits and in loads. A merge brings the chunk of any such link that 0.6.0 has made.

**Cost.** That query is now refused, and so is the import of an export with such a link.

**What else was considered or tried.** Cypher could pass over the `CREATE` as it does a `DELETE`, but would then return a relationship that does not exist.

**Test.** `WholeFilesTest.anEarlierLinkToAChunkIsMergedWithIt` and `anEditThatWouldDamageThemIsRefusedByName`.
