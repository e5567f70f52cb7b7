# Bugs: the command line and the ports

| Entry | Bug |
| --- | --- |
| [author-of-a-folded-revision](author-of-a-folded-revision.md) | `history` named an author who had not written the value |
| [byte-order-marks](byte-order-marks.md) | Some files were refused with a byte-order mark |
| [control-characters-printed-raw](control-characters-printed-raw.md) | The command line printed line breaks and terminal escapes in names |
| [digest-uses-first-tag](digest-uses-first-tag.md) | `digest --at TAG` of several branches used the first one's tag for all |
| [export-in-parts-after-a-rebase](export-in-parts-after-a-rebase.md) | An export in parts could not go on after a rebase |
| [formula-within-a-csv-cell](formula-within-a-csv-cell.md) | A query's CSV could run a formula, lose rows, or steer a terminal |
| [half-closed-probe-unanswered](half-closed-probe-unanswered.md) | A probe that shut its side got no answer from `/health` |
| [history-of-older-node-dated-1970](history-of-older-node-dated-1970.md) | The Python client dated an earlier release's revisions 1970 |
| [http-forms-refused](http-forms-refused.md) | The HTTP port refused forms of request that 0.2.0 answered |
| [huge-content-prints-trace](huge-content-prints-trace.md) | `put --content` of a 3 GiB file printed a stack trace |
| [idle-connections-shut-out-health](idle-connections-shut-out-health.md) | Idle connections shut everybody out of `/health` |
| [json-taken-for-text](json-taken-for-text.md) | Valid JSON was taken for text |
| [locale-digits](locale-digits.md) | A locale with other digits lost the log at every restart |
| [lost-output-exits-with-0](lost-output-exits-with-0.md) | A result that could not be written was lost with exit code 0 |
| [many-globs](many-globs.md) | One call with many globs froze every node |
| [missing-locale-garbles-arguments](missing-locale-garbles-arguments.md) | With a locale that the machine lacks, arguments were garbled |
| [no-way-to-give-a-timeout](no-way-to-give-a-timeout.md) | Errors advise a longer timeout, which commands could not be given |
| [notes-dir-under-up](notes-dir-under-up.md) | `up` could not put the notes on another volume |
| [param-takes-its-line](param-takes-its-line.md) | A parameter of the shell took the rest of its line |
| [probe-fails-on-a-slow-machine](probe-fails-on-a-slow-machine.md) | `probe reservoir` failed on a slow machine |
| [put-of-empty-content](put-of-empty-content.md) | A put of empty content kept the old |
| [rebase-glob-leaves-a-fork-behind](rebase-glob-leaves-a-fork-behind.md) | `rebase GLOB` left a fork's fork on its parent's old state |
| [stamps-rounded-in-json](stamps-rounded-in-json.md) | Readers of JSON rounded stamps, and then missed the write |
| [start-up-counts-against-the-first-call](start-up-counts-against-the-first-call.md) | A command's own start-up uses up its first call's timeout |
| [tag-taken-for-the-id](tag-taken-for-the-id.md) | A field such as `gnis:id` replaced the id |
| [time-of-a-revision](time-of-a-revision.md) | A read at the time of a revision missed it |
| [torture-disk-faults-alone](torture-disk-faults-alone.md) | `torture` met disk faults one at a time |
| [torture-records-reads-without-a-stamp](torture-records-reads-without-a-stamp.md) | Torture reported wrong snapshots on a branch of over 16 shards |
| [up-options-and-stopping](up-options-and-stopping.md) | `up` kept options that had failed, and overlooked a stopping node |
| [up-waits-for-a-load](up-waits-for-a-load.md) | `up` did not return while an import held `main` |
| [url-becomes-local-folder](url-becomes-local-folder.md) | A backup to a URL wrote a local folder |
| [usage-errors-exit-with-1](usage-errors-exit-with-1.md) | Usage errors that a command found itself exited with 1 |
