# `sync --export --since` of mirrors wrote a set that could never be applied

**Found by** a model, testing independently.

**How it showed.** A mirror that the earlier export lacked was sent as changes only. Export and apply exited with 0, and the mirror waited for a base that no set had.
And if the mirrors were at different stamps, or beside the cluster's own branches, the printed stamp was refused as "no longer kept".

**Cause.** The planner took `--since` for the stamp of every branch, and took every mirror for sent. That holds for the cluster's own branches, which share one stamp. Each mirror has its source's.

**Fix.** `MirrorExportLog` records each branch's stamp under the newest, which the command prints. Two exports can print the same stamp, say for two partners.
Those that share a branch with the request must then agree on a mirror, or it travels whole. Without a record, a mirror counts as sent only if a partner's pin holds it at that stamp.

**Not done.** Printing a stamp of the exporting cluster's clock, which would be unique. Scripts may read the mirror at the printed stamp, and `--apply` prints the same one.

**Cost.** Up to 34 catalog rows, which earlier releases ignore. The stamp of an earlier release's export has no record, so with mirrors at different stamps it is still refused.

**Test.** `ExportedMirrorsTest`.
