# With an index, two transactions that add and then search both committed

**Found by** a model, testing independently.

**How it showed.** Each added 30 to a level of 50, and found no level above 100. Both committed, and the level was 110. Without the index the second got `Conflict`.

**Cause.** The transaction's own sum comes from its preview, whose reads do not count. That was thought safe, since an answer's own spans would cover them. But a search can answer by passing an entity over, and the other's 80 was no searched value either.

**Fix.** A search in a strong transaction reads that prop of each entity to which it has added.

**Cost.** Such transactions now conflict on the counter, as a scan does.

**Test.** `SearchAfterAddTest`.
