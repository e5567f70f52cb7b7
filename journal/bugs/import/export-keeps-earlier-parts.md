# An export in fewer parts kept an earlier export's rows

**Found by** a model that reviewed the code.

**How it showed.** A folder had an export in 3 parts, without its `marks`. A later one in 2 parts went to the same folder, and the import loaded about 100 deleted reaches beside the 300 right ones.

**Cause.** Only `marks` showed another export, and the manual says to delete it after an edit. The import checked parts 1 to N, and read every folder.

**Fix.** A part makes its folder of marks, durably, before those of its rows. So rows without such a folder are another export's, and the export is refused. The import refuses whatever lies beside parts 1 to N, which covers folders that 0.4.1 has mixed or that were copied together.

**Weighed and dropped.** Deleting the surplus parts would destroy files that a user has edited.

**Cost.** Each part looks up one mark for each folder of rows. An export cannot be repeated into a folder whose marks were deleted.

**Test.** `ExportFolderTest`.
