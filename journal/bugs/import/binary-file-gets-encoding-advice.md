# A GeoPackage was refused as text in the wrong encoding

**Found by** a model, from the layout of published files.

**How it showed.** A `.gpkg` and a shapefile's `.dbf` got the advice to pass `--encoding`.

**Cause.** Whatever was not Parquet or a zip archive was read as text.

**Fix.** A file with a NUL among its first 16 characters is not text in the chosen encoding. The error names its format if the extension does, and otherwise both causes, since UTF-16 looks the same.

**Cost.** None.

**Test.** `PublishedModelsTest.aBinaryFileIsToBeConverted`.
