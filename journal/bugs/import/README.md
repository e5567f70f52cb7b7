# Bugs: import and export of tables

| Entry | Bug |
| --- | --- |
| [aligned-name-fills-next-column](aligned-name-fills-next-column.md) | An aligned name with a space filled the next column |
| [binary-file-gets-encoding-advice](binary-file-gets-encoding-advice.md) | A GeoPackage was refused as text in the wrong encoding |
| [blind-writes](blind-writes.md) | An import overwrote what others committed while it ran |
| [busy-hub-starves-an-import](busy-hub-starves-an-import.md) | An import of a hub's links stalled while others kept adding links to that hub |
| [carriage-return-swallows-row](carriage-return-swallows-row.md) | A carriage return in a quoted last cell swallowed the next row |
| [clients-undo-other-commits](clients-undo-other-commits.md) | A client's revert of an import's range undid others' commits within it |
| [code-spelled-with-exponent](code-spelled-with-exponent.md) | `--text-column` made the code 12345678 into 1.2345678E7 |
| [commands-wait-for-a-load-in-silence](commands-wait-for-a-load-in-silence.md) | Commands hung without a word while a load held one branch |
| [comment-mark-taken-for-delimiter](comment-mark-taken-for-delimiter.md) | EPANET's comment marks were taken for delimiters, and whole rows became ids |
| [comments-parsed-as-table](comments-parsed-as-table.md) | With `--comment`, a comment became the header or swallowed rows |
| [commit-sees-rows-of-an-undone-load](commit-sees-rows-of-an-undone-load.md) | A large commit was acknowledged on rows of a load that was abandoned |
| [correction-under-a-first-name](correction-under-a-first-name.md) | A correction under a table's first name forked the river |
| [correction-under-a-second-name](correction-under-a-second-name.md) | A correction under a second given name forked the river |
| [correction-under-another-name](correction-under-another-name.md) | A correction under another table's name forked a river |
| [corrections-remove-each-others-link](corrections-remove-each-others-link.md) | Two corrections at once could each remove the link that the other listed |
| [csv-of-a-query-read-back](csv-of-a-query-read-back.md) | Importing a query's CSV made a new entity and changed text |
| [decimal-mark-of-another-file](decimal-mark-of-another-file.md) | Another file's decimal point made 1.240 into 1.24 |
| [declared-double-guesses-the-mark](declared-double-guesses-the-mark.md) | A declared double is read with a point in a file that has decimal commas |
| [declared-type-ignored-in-typed-files](declared-type-ignored-in-typed-files.md) | A declared type is ignored in Parquet and JSON |
| [deleted-hub-stalls-an-import](deleted-hub-stalls-an-import.md) | An import that deleted a hub did not end |
| [edited-link-with-a-hashed-key](edited-link-with-a-hashed-key.md) | An old import's link outlived its row once a program had changed its props |
| [edited-parquet-export](edited-parquet-export.md) | An export in Parquet that another program had rewritten came back changed |
| [empty-file-replaces-all-links](empty-file-replaces-all-links.md) | `--replace` with a file of links that has no bytes removes all links of the listed entities |
| [encoding-garbles-utf8](encoding-garbles-utf8.md) | `--encoding` for one file garbled the others |
| [end-loses-its-spelling](end-loses-its-spelling.md) | The end 2.10 was stored as 2.1, and its corrected row kept the old link |
| [export-behind-a-link](export-behind-a-link.md) | An incomplete export behind a symbolic link was imported |
| [export-keeps-earlier-parts](export-keeps-earlier-parts.md) | An export in fewer parts kept an earlier export's rows |
| [failed-import-keeps-its-hold](failed-import-keeps-its-hold.md) | An import that had failed or died held its branch for 30 minutes |
| [file-rewritten-with-its-time](file-rewritten-with-its-time.md) | A part missed a change that left the size and time of its file |
| [files-differ-from-their-list](files-differ-from-their-list.md) | A table with leftover or missing parts was imported as whole |
| [first-row-misjudged](first-row-misjudged.md) | A table's first row was dropped as a format row, or loaded although it held units |
| [folder-parts-skipped](folder-parts-skipped.md) | Parts of a folder were skipped silently |
| [fork-of-a-held-branch](fork-of-a-held-branch.md) | A fork could inherit a load that was not decided |
| [gap-in-a-csv-list](gap-in-a-csv-list.md) | A gap in a list of numbers shifted the series |
| [gzip-rest-dropped](gzip-rest-dropped.md) | Rows after a gzip member were dropped |
| [hand-made-link-with-key-0](hand-made-link-with-key-0.md) | `--replace` removes a user's link whose key is `0` |
| [ignored-field-is-removed](ignored-field-is-removed.md) | `--replace` removes the prop of an ignored field that lies in an object |
| [import-needs-its-note](import-needs-its-note.md) | An interrupted import that adds links was refused on another machine |
| [import-removes-before-it-replaces](import-removes-before-it-replaces.md) | An import removed old links, and was then refused or interrupted |
| [interrupted-keyed-junctions](interrupted-keyed-junctions.md) | An interrupted correction of keyed reaches between junctions was refused when it was run again |
| [joined-csv](joined-csv.md) | CSV files that were joined end to end gave ghost ids, or lost a table |
| [json-integers-become-text](json-integers-become-text.md) | Integers in JSON and Parquet became text |
| [json-parts-keep-a-removed-prop](json-parts-keep-a-removed-prop.md) | `--replace` keeps a removed prop if no row of the same JSON part has that field |
| [json-prop-taken-for-target](json-prop-taken-for-target.md) | A JSON row without `target` took its prop `to` for it |
| [junction-reach-takes-other-links](junction-reach-takes-other-links.md) | A reach between junctions took another's link, and later removed it |
| [junction-reach-with-new-key](junction-reach-with-new-key.md) | A reach between junctions doubled its link when its key was corrected |
| [junction-table-removes-hand-made-links](junction-table-removes-hand-made-links.md) | `--replace-all` of reaches between junctions removed hand-made links |
| [junction-takes-link-of-another-type](junction-takes-link-of-another-type.md) | A reach without its link took a user's link of another type |
| [key-respelled](key-respelled.md) | A correction of the link with the key `1.0` added one with the key `1` |
| [keyed-river-link-of-unlisted-type](keyed-river-link-of-unlisted-type.md) | A keyed river row left its old link if no row had that type any more |
| [keys-and-empty-parts-widen-replace](keys-and-empty-parts-widen-replace.md) | One file's keys, or an empty part, made an import remove links that were not its own |
| [last-link-of-a-type](last-link-of-a-type.md) | `--replace-all` kept the last link of a type |
| [links-saved-by-columns](links-saved-by-columns.md) | Links that were saved by columns joined every source to every target |
| [live-prop-stops-an-import](live-prop-stops-an-import.md) | One prop that a live feed kept setting failed a whole import |
| [load-commits-after-a-revocation](load-commits-after-a-revocation.md) | A load committed after `protect` or `token revoke` had returned |
| [madrid-is-no-header](madrid-is-no-header.md) | The row of Madrid was refused as a second header |
| [mark-shortens-the-message](mark-shortens-the-message.md) | An import refused a message just under the limit |
| [missing-key-merges-links](missing-key-merges-links.md) | Parallel rows whose key was `NA` became one link |
| [moved-key-among-many](moved-key-among-many.md) | A key with a new target passed among 10,000 links |
| [na-as-type-and-end](na-as-type-and-end.md) | R's `NA` became a type and an entity |
| [null-ignores-the-decimal-mark](null-ignores-the-decimal-mark.md) | `--null` ignores the decimal mark |
| [null-removes-dotted-props](null-removes-dotted-props.md) | A null made `--replace` remove props with dotted names |
| [number-column-leaves-json-text](number-column-leaves-json-text.md) | `--number-column` left text in JSON as it was |
| [number-means-another-field-in-each-row](number-means-another-field-in-each-row.md) | A column's number means another field in each row of JSON |
| [old-imports-from-mirrors](old-imports-from-mirrors.md) | Imports of release 0.1.0 stayed unkept if they came through a mirror |
| [old-imports-without-trace](old-imports-without-trace.md) | The upgrade left some imports of release 0.1.0 unkept |
| [old-lists-and-tags](old-lists-and-tags.md) | Lists of branches and tags came from an old copy |
| [old-tags-undo-other-commits](old-tags-undo-other-commits.md) | Reverting an import by tags beyond retention undid others' commits |
| [one-line-json-merges-rows](one-line-json-merges-rows.md) | Two rows for one id were mixed if they stood on one line |
| [one-quoted-cell-makes-gaps](one-quoted-cell-makes-gaps.md) | One quoted cell makes a correction drop the words `None` and `NA` |
| [one-typed-row-hides-the-untyped](one-typed-row-hides-the-untyped.md) | One row of a typed entity made the codes of untyped ones numbers |
| [outage-at-the-start](outage-at-the-start.md) | An import gave up if the cluster had no majority at its start |
| [own-folder-taken-for-a-log](own-folder-taken-for-a-log.md) | A user's `metadata` or `snapshot` folder got `data` refused as a table format |
| [parquet-empty-row-group](parquet-empty-row-group.md) | Parquet with a list column was refused if a row group was empty |
| [partial-river-file-removes-channels](partial-river-file-removes-channels.md) | `--update` and `--add` removed the other channels of a reach |
| [parts-assume-a-new-root](parts-assume-a-new-root.md) | An import in parts took `root` to be as in a new cluster |
| [parts-have-rules-of-their-own](parts-have-rules-of-their-own.md) | An import in parts still had rules of its own |
| [parts-mix-two-exports](parts-mix-two-exports.md) | The parts of an import loaded half each of two exports |
| [parts-of-an-export-differ-in-type](parts-of-an-export-differ-in-type.md) | The files of an export in parts had different schemas |
| [parts-override-each-other](parts-override-each-other.md) | A partitioned table lost all but the last row of an id |
| [parts-pass-an-unknown-outlet](parts-pass-an-unknown-outlet.md) | An import in parts passed over an outlet that is no entity |
| [parts-skip-a-cell-with-two-ends](parts-skip-a-cell-with-two-ends.md) | An import in parts cut a river at a cell with two ends |
| [parts-trust-local-copies](parts-trust-local-copies.md) | The parts of an import could mix different copies of a table |
| [parts-vouch-for-missing-rows](parts-vouch-for-missing-rows.md) | Imports in parts reported success with rows missing |
| [pipes-overwrite-junctions](pipes-overwrite-junctions.md) | Pipes overwrote the junctions that had their numbers |
| [prop-named-bytes](prop-named-bytes.md) | A lone prop named `$bytes` did not survive export and import |
| [quoted-blanks-dropped](quoted-blanks-dropped.md) | A column of blanks in quotes was dropped |
| [rdb-format-row-unread](rdb-format-row-unread.md) | The USGS's site file was refused over its altitude accuracy |
| [rename-hits-renamed-column](rename-hits-renamed-column.md) | `--rename` and `--ignore-column` hit a column that had just been renamed |
| [repeated-import-retypes-a-list](repeated-import-retypes-a-list.md) | Repeating an import changes a list such as `[1.5, 2]` |
| [replacements-leave-both-files](replacements-leave-both-files.md) | Two imports with `--replace-all` left the rows of both files |
| [replacements-remove-each-others-rows](replacements-remove-each-others-rows.md) | Two imports with `--replace-all` removed each other's rows |
| [replica-that-missed-a-load-is-stuck](replica-that-missed-a-load-is-stuck.md) | A replica that missed a small load never caught up, and `status` was healthy |
| [rerun-takes-an-old-commit-for-its-own](rerun-takes-an-old-commit-for-its-own.md) | An import that was undone and run again reported success, and wrote nothing |
| [resumed-import-changes-types](resumed-import-changes-types.md) | A resumed import stored doubles where one run stores integers |
| [resumed-parts-trust-marks-of-another-attempt](resumed-parts-trust-marks-of-another-attempt.md) | Parts skipped rows that were gone, and blamed the files |
| [retyped-root](retyped-root.md) | An export with a retyped root was refused, while parts retyped it unasked |
| [river-loaded-without-its-links](river-loaded-without-its-links.md) | A river that was loaded by files appeared without its links |
| [river-row-without-its-prop](river-row-without-its-prop.md) | A corrected river row left its old link if the prop that named it was gone |
| [river-takes-other-links](river-takes-other-links.md) | A river table took other tables' links and users' props for its own |
| [row-numbers-change-the-case](row-numbers-change-the-case.md) | The hidden index of a pandas frame changes the case of all props |
| [row-without-a-type-replaces-all-untyped](row-without-a-type-replaces-all-untyped.md) | `--replace-all` deletes every untyped entity for a row that names no type |
| [second-header-of-same-width](second-header-of-same-width.md) | A second header of the same width loaded as a row |
| [second-header-repeats-nothing](second-header-repeats-nothing.md) | A second header that repeats no title was loaded as a row (fixed as far as it can be) |
| [second-header-with-other-ids](second-header-with-other-ids.md) | A second header with another title for its ids loaded as a row |
| [several-ends-in-one-cell](several-ends-in-one-cell.md) | A cell with several ends was one id, and the advice gave a wrong river |
| [sparse-json-field-in-another-case](sparse-json-field-in-another-case.md) | An option took the field `Q` in rows that lacked `q` |
| [split-ends-keep-their-point](split-ends-keep-their-point.md) | `--split-ends` reads `[2.0, 3.0]` as the ids `2.0` and `3.0` |
| [stale-files-in-a-folder](stale-files-in-a-folder.md) | A folder gave rows from backups and from files that Delta Lake had removed |
| [table-formats-keep-old-rows](table-formats-keep-old-rows.md) | A Hudi table was imported with the rows that it had deleted |
| [thousands-point-in-an-id](thousands-point-in-an-id.md) | With `--decimal-comma`, the id `1.000` overwrites the entity `1` |
| [two-ends-among-many-missing](two-ends-among-many-missing.md) | A cell with two ends passed after 100,000 missing ends |
| [two-imports-share-a-mark](two-imports-share-a-mark.md) | Undoing an import undid another import of the same file |
| [two-rivers-share-a-link](two-rivers-share-a-link.md) | Correcting one river table removed a link that another still named |
| [typed-default-name](typed-default-name.md) | `--table links` removed the links of other tables |
| [types-from-a-sample](types-from-a-sample.md) | The type of a rare prop was missed |
| [types-in-writers-metadata](types-in-writers-metadata.md) | Durations of Spark and fastparquet, and decimals of CockroachDB, loaded as other values |
| [undo-leaves-the-first-run](undo-leaves-the-first-run.md) | Undoing a resumed import left what its first run wrote |
| [undo-takes-other-commits](undo-takes-other-commits.md) | Undoing an import undid other users' commits |
| [undone-load-goes-on-by-commits](undone-load-goes-on-by-commits.md) | An import whose load was abandoned or refused went on by commits |
| [undone-load-leaves-its-content](undone-load-leaves-its-content.md) | An undone load left its files of content on the disk |
| [unmatched-name-is-silent](unmatched-name-is-silent.md) | A line for `--remove-links` that matched no link was passed over in silence |
| [values-of-real-writers](values-of-real-writers.md) | More values of fastparquet, DuckDB, Polars and pandas loaded as others |
| [whole-double-replaces-a-code](whole-double-replaces-a-code.md) | A column of codes with a gap turns the stored codes into doubles |
| [wide-csv-refused](wide-csv-refused.md) | A CSV of over 16,384 columns was refused with a false cause |
| [wide-parquet-fills-the-heap](wide-parquet-fills-the-heap.md) | A Parquet file of 20 rows and 3,653 columns ran out of memory |
| [wide-parquet-rows-fill-the-heap](wide-parquet-rows-fill-the-heap.md) | A Parquet table with a geometry for each reach ran `import` out of memory |
