# Bugs: files and arrays

| Entry | Bug |
| --- | --- |
| [cached-frames-miss-chunks](cached-frames-miss-chunks.md) | A fork's cached frames missed what its parent had done to files |
| [chunks-count-twice](chunks-count-twice.md) | A transaction's first 5,000 chunks counted as two edits each |
| [conflict-with-own-uploads](conflict-with-own-uploads.md) | A transaction that scanned and wrote a large array conflicted with itself for ever |
| [delete-over-fill-values](delete-over-fill-values.md) | A merge deleted a store over the other side's write of fill values |
| [dimensions-of-other-groups](dimensions-of-other-groups.md) | A merge mixed lengths of a dimension across groups, and in Zarr 2 |
| [equal-bytes-conflict](equal-bytes-conflict.md) | Equal bytes conflicted if they were stored in different ways |
| [equal-metadata-dropped](equal-metadata-dropped.md) | A weak write of metadata was dropped if it equalled the snapshot's |
| [file-get-mode](file-get-mode.md) | `file get` made a private file readable by all |
| [file-get-report](file-get-report.md) | `file get` to standard output appended its report |
| [frames-written-back](frames-written-back.md) | A frame that was written back undid an append, or made files unreadable |
| [gzip-times](gzip-times.md) | Equal coordinates differed under gzip |
| [history-shows-the-note](history-shows-the-note.md) | `history` showed every large file as 61 bytes with one hash |
| [import-of-a-newer-export](import-of-a-newer-export.md) | An import of a newer export left a file unreadable in both versions |
| [link-to-a-chunk-dangles](link-to-a-chunk-dangles.md) | A merge left links to chunks dangling |
| [query-that-changes-nothing](query-that-changes-nothing.md) | A `SET` that changed nothing did not count as a write |
| [regressions-of-the-guards](regressions-of-the-guards.md) | Two fixes for files broke plain programs, and one gap stays |
| [revert-leaves-index-damaged](revert-leaves-index-damaged.md) | A revert succeeded and left large files unreadable |
| [set-all-props](set-all-props.md) | `SET n = map` made every large file and array chunk unreadable |
| [stores-of-one-id](stores-of-one-id.md) | Threads with a store object each failed their transaction |
| [truncated-by-an-exception](truncated-by-an-exception.md) | An exception under a text wrapper committed a truncated file |
| [write-does-not-keep](write-does-not-keep.md) | A write did not keep a store that had been released |
