# EPANET's comment marks were taken for delimiters, and whole rows became ids

**Found by** a model, from the layout of published files.

**How it showed.** A header that begins with `;` over rows that end with one fits that delimiter in every line. With `--id-column 1`, each row became one id, tabs and all.

**Cause.** The delimiter is chosen by how many lines it fits, and the right one fitted fewer, since the remarks make the rows longer.

**Fix.** Unless `--delimiter` is given, a file is refused if every sampled id holds a tab or a run of spaces, or any space under an empty title.

**Tried.** Letting `--comment ';'` cut the remarks. The header then counts as a comment too, and where spaces align the cells, the mark of a short row lands in its empty column.

**Cost.** The marks must be removed from the rows.

**Test.** `PublishedModelsTest.commentMarksAreNotTakenForDelimiters`.
