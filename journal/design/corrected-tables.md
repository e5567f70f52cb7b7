# Corrected tables

> Who made a link is no longer inferred as it is described here: [a link stores the tables that list it](link-origins.md).

**Problem.** Imports ended well and were wrong. A link's key was a hash of its props, so two branches that corrected one
link merged into two links, and a repeated import wiped a prop that was added by hand. A river table's columns were copied
onto its links, where they went stale and made false conflicts. A column's type came from the file at hand, so a one-row
correction retyped a prop, and `103.0` was two ids in one file. Each had been patched by itself, in a reconciler, a finder of
leftovers and a list of finished batches, and the module had doubled to 6,212 lines.

**The design.** An import is the difference between its rows and the branch. Rows are sorted on disk by id and by ends, each
is compared with what is stored, and only then is anything written. Refusing, correcting, repeating and resuming are that one computation.

## Which link a row means

| Option | Why not, or why |
| --- | --- |
| A hash of the props, as before | Correcting a link makes another, which a merge cannot know to be the same |
| Store each link's file on the branch | Files get renamed, diff and sync would carry it, and old graphs have none |
| Count the rows for each pair of ends, and write blindly | Reordered rows swap their links' props, and a second file overwrites the first |
| **Count, but first pair the rows with the stored links** | Chosen. Rows take the links that agree with them, and then the rest in order. Old keys need no migration, since pairing ignores keys |

A hashed key is the only sign that an old link was imported, and a correction would spoil that sign. So such a link is renamed to `0` when its
props change, in the same commit. Two forks that both correct it then both write `0`, and conflict.

`--replace` takes a table of links for all the links of its sources. We considered leaving a source's unlisted links when the file looks like a partial
correction, as when it lists only changed rows. But a second run of that file would find its rows unchanged, and remove the rest. So `--update` says it instead.

We hoped that stable keys would mend merges by themselves. They do not when a reach is led to two different reaches, as a link's target is part of its name.
Calling any two new links of one source a conflict would hit two branches that each add a route to an airport. So merge asks for evidence: a prop in conflict that
names the far ends, or a link that both sides removed.

## Types

The branch has no schema, so the import samples it: the first rows' own entities, then others of their types. An exact answer would cost a scan of the
branch for every new column. Behind the sample, each number keeps the type of the one that it replaces. That also makes a repeated import
write nothing: a column of integers that gained one fraction would else turn into doubles on the second run.

Widening the whole column at its first fraction would keep it of one type, but touches rows that the file lacks, and makes every row conflict in a merge.

Reading `17.0` as `17` everywhere would need no context, but changes section numbers such as `1.0` beside `1.5`. So the branch's spelling decides, and else all id columns together.

## Memory and speed

One node and the importer shared six cores of a busy host. These are single runs of 1,000,000 entities and 2,000,000 links into an empty branch.

| Importer | Heap | Wall time | Its CPU time |
| --- | --- | --- | --- |
| Before, with ids and ends on the heap, creating without reading | Default | 28 s | 21 s |
| Sorted on disk, every id looked up first | Default | 39 s | 57 s |
| The same | 256 MB | 62 s, and 53 s to repeat it | 75 s, and 93 s |

Of the 39 s, 18 pass before the first write, where 5 did. We accepted that: the old importer could refuse a file after it had begun to write, and needed a second
mechanism to resume. The list of finished batches is gone. One empty file remains, for an import that adds links beside others of their sources, since its second run would
take its own links for a sign of a correction.

## Size

We expected the new design to save 600 lines, and its first version had 500 more than the old: the sorter, the sampling and the pairing cost more than the patches had. It fell below
the old size once JSON and Parquet shared one conversion, a part's folders became plain columns of the header, and the spellings of numbers became a table of patterns.
On 200,000 random cells the patterns differ from the old code only for forms such as `7,E1`, which are now text.

## Checks

`RandomTablesTest` edits a table at random, and imports parts of it in any order, spelling and format, with crashes. It found that a links file with only
a header removed nothing under `--replace`. The three sample data sets, loaded by each earlier release and then imported again, have the digests of a fresh import.

## Files with two readings

The layout used to be the one that most lines fit, and a column's type the widest that its cells allowed. Both
always gave an answer. Now the header is the line that names the columns, or the first line, and a rival
reading is an error that names an option. We kept one guess: `4.12e+08` is read as an exact id, because R writes
that form only when it is the shorter and loses nothing. Spreadsheets write `E+` and do round, so that is refused.

We considered taking quoted digits for text, which would type a gauge number rightly in a part without leading
zeros. But some tools quote every cell, so the parts of one command are surveyed together instead.
