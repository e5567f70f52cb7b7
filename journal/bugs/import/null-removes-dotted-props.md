# A null made `--replace` remove props with dotted names

**Found by** a model, testing independently.

**How it showed.** One null in a Parquet column `flow` removed `flow.max` and `flow.unit` from every row.

**Cause.** Any typed null was taken for a possible object.

**Fix.** Parquet's schema says what is a structure, so its nulls are never objects. A null of JSON is one only if no row of any file has a value under its name. If the branch then has both `flow` and `flow.max`, the import is refused.

**Cost.** That refusal. A JSON field that is always null still removes `flow.max` from an entity that has no `flow`, since that is how an object is removed.

**Tried, or weighed and dropped.** Keeping `flow.max` where the entity has a `flow` would remove it on the second run.

**Test.** `ParquetTest.aNullIsNoStructure`, `MeantColumnsTest.aNullAmongValuesIsNoObject` and `aNullThatMayBeAValueOrAnObjectIsRefused`.

**Found later** by a model that tested the fix. A Parquet column of the null type no longer removed the props of an object. It now counts as a null of JSON does. Test: `ParquetTest.aColumnOfTheNullTypeMayBeAStructure`.
