# An import refused a message just under the limit

**Found by** a model, testing the fix of [undoing an import](undo-takes-other-commits.md) independently. No release had it.

**How it showed.** `import -m` with 4,090 bytes was refused, by an error that allowed 4,096.

**Cause.** The import's mark is stored at the end of the message, and the node counted it.

**Fix.** The node measures the message without one mark. Cutting the user's text would have lost part of it.

**Cost.** A stored message may have 24 bytes more. A node of 0.4.0 still counts the mark.

**Test.** `ImportBesideOthersTest.anImportTakesAMessageOfTheFullLength`.
