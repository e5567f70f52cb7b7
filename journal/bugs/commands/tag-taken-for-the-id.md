# A field such as `gnis:id` replaced the id

**Found by** a model, testing independently, on b2a09857.

**How it showed.** Rows with an `id` and an OpenStreetMap tag `gnis:id` got the tag as their id, and lost their type. `survey:date` became the prop `survey`.

**Cause.** Neo4j's notation was applied to every title, in any case and any format.

**Fix.** A header that has a plain id or source needs no such notation. In JSON and Parquet its titles then stay whole. In CSV a role counts only in capitals or without a name, and types count as before.

**Cost.** Such props change their names, as the changelog says.

**Test.** `MeantColumnsTest.aTagThatEndsInIdIsAPropBesideAColumnOfIds`.

**Found later** by a model that tested the fix. A prop `id` won over Neo4j's `uid:ID` in Parquet, and over `:ID` in JSON. Such titles now come first. Tests: `ParquetTest.neo4jsIdsComeBeforeAPropCalledId` and `MeantColumnsTest.aVendorsIdsComeBeforeAJsonPropCalledId`.
