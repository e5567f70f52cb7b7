# A lone prop named `$bytes` did not survive export and import

**Found by** a model, testing independently.

**How it showed.** The entity came back with the props `props` and `kept`.

**Cause.** Any object of that one field was read as bytes, also the row's `props`.

**Fix.** That object's names are never marks.

**Cost.** None.

**Test.** `EveryRowTest.anExportedPropMayBeNamedAsTheMarkOfBytes`.
