# Damage that the store met as it opened cost the whole node

Found by a model, testing independently. A bad byte in the migration, a missing table or a bad footer set all data aside, so two such nodes stopped everything. A missing file of content halted the repair at every start.

**Cause.** The repair opened the store the same way, and failed the same way. Its copy by hard links needs every file.

**Fix.** For a repair, the store opens with those ranges unreadable and the unmigrated records in place. A store that lacks a file is rebuilt instead of mended in place.

**Cost.** A missing file of content needs room for the store once more.

**Test.** `OldStoreTest`.
