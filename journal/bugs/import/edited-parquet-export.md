# An export in Parquet that another program had rewritten came back changed

**Found by** a model, testing independently.

**How it showed.** After pandas had only sorted it, every entity gained `__index_level_0__`, and 74100000003 became a double. A cell that was cleared came back, a renamed column came back under both names, and `--replace` kept an emptied one. Without its empty `~props` column, content and kept marks became props, as did the `~origins` of links.

**Cause.** One column sent the file to a second reader, which turned rows into JSON and so passed by all rules for columns. An integer among doubles is stored in its cell and in `~props`, and a null cell could mean "cleared" or "of another type".

**Fix.** The second reader is gone. Any of the `~` columns marks an export, and `ExportColumns` reads them beside an ordinary header.
- The new column `~cells` says which values of `~props` belong to a column, and whether the cell showed them. I first wanted to move those out of `~props`, but its meaning is documented. For files of 0.6.0 the column's type tells.
- A file keeps exact types while its schema has the writer's name. Any other takes the branch's types.
- That alone would still give doubles in an empty branch. So the writer adds pandas' own metadata, and pandas reads `Int64`.

**Cost.** pandas now gives `Int64` with `pd.NA` where it gave `float64`. Renaming a column in pandas loses its exact values, with a note.

**Test.** `test_an_export_that_was_sorted_changes_nothing`, through pandas, polars and DuckDB, and `test_the_cells_of_an_export_decide`.
