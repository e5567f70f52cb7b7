# A merge deleted a store over the other side's write of fill values

**Found by** a model, testing independently.

**How it showed.** One side deleted a store, and the other masked some hours with NaN. There was no conflict, and the store was gone even if the writer was preferred.

**Cause.** Zarr writes fill values by removing the chunk. For ordinary links, to have only removed some is to agree with a deletion. The model in `PlainStore` had been taught the same rule, so it could not find this.

**Fix.** `DeletedEntities` counts an emptied slot as it does a filled one. The model now merges the entity as a plain value.

**Cost.** A merge reads the slots of a store that one side has deleted once more.

**Test.** `test_a_write_of_fill_values_conflicts_with_a_delete` in `test_files_beside_others.py`, and `FileHistoryTest`.
