# A correction of the link with the key `1.0` added one with the key `1`

**Found by** a model, testing independently.

**How it showed.** After keys `1.0` and `1.5`, `--update` with only the first row left three links.

**Cause.** The branch was asked for the spelling of ids, but not of keys.

**Fix.** The stored links of the row's source and type decide a key's spelling.

**Cost.** For each 1,024 rows with such keys, the links of their sources are read once more.

**Test.** `MeantColumnsTest.aKeyIsSpelledAsOnTheBranch`.

**Found later** by a model that tested the fix. Each chunk of rows reads all links of its sources, so 400,000 links of one source take 94 s to import again, against 12 s in 0.3.1. This stayed open, and no fix has been tried. `MeantColumnsTest.aHubWithFractionalKeysHasItsLinksReadOnlyAFewTimes` was expected to fail.

**Closed** by `StoredKeys`, which reads each source's links once for the whole import, and keeps hashes of their keys in a temporary file. Skipping keys such as `17.5`, which have one spelling, would have left `17.0` quadratic. The test now passes.
