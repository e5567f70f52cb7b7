# Nothing frees what a restore or sync has loaded without finishing

**Found by** a model, testing independently.

**How it showed.** `restore --branch` of 450 MB filled a live cluster's disk and failed. No command showed or removed those records, and commits were refused. By the code that lasts for 30 days.

**Cause.** A copy has no name until it is published, and only names can be deleted or purged.

**Fix.** `partner list` shows each origin with unfinished runs as `incoming.NAME`, and `partner forget` drops them and purges their layers.

**Other ways.** Dropping loads whenever a disk is full would throw away days of work that a larger disk would save, and files that may never be given again. A check beforehand knows only the compressed size.

**Cost.** The restore still filled the disk before it failed, which was [fixed later](restore-fills-the-disk.md). What a sync wrote into an existing mirror stays until the next sync or that mirror's deletion.

**Test.** `RestoreIntoUsedClusterTest.whatARestoreHasLoadedCanBeGivenUp`, `soCanASyncWhoseMirrorStays`.
