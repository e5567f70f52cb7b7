# Corrected tables, and files with two readings

**Problem.** Small probes showed imports that ended well and were wrong. A link file gained a row with a
fraction, its column turned to doubles, and every link came twice. A reach got a new downstream reach and
flowed to both. A first row was taken for the header, and `1.240` between semicolons for a little over one.

## Knowing what a table loaded

| Option | Why not, or why |
| --- | --- |
| Store each link's file on the branch | Files get renamed, diff and sync would carry it, and what 0.1.0 loaded has none |
| Keys that count the rows for each pair of ends | A second file's parallel links would silently overwrite the first's |
| Name the old file beside the new | Exact, but people correct a table in place |
| **Compare with the branch, and know an imported link by its key** | Chosen. A key that is the hash of its link's props was made by an import, old or new |

Keys now hash what the props say, so `1`, `1.0` and `"1"` agree. A link under its old key is rewritten under the
new one, which leaves the graph equal to that of a fresh import.

The comparison cannot always tell a correction from an addition. In a river table it can: the reach's old
`toid` prop names the link that its row made. We first meant to remove every other link of that type, but a
second import of the same table with a column of diversions would then have removed the main channels.
Elsewhere we refuse when there is a sign of a correction, and ask for `--replace` or `--add`. A row that has
left the table leaves no sign at all, so `--replace-all` has the user say that the files are complete.

Reading every source first would bring back the seeks that [creating the entities](import.md#speed) had
removed. So a sample of 2,000 is read, and the rest only once any turns out to exist. The reading alone made a
repeated import of 600,000 records take 1.15 to 1.4 times as long, so links and entities that are there unchanged
are no longer written again. In three alternating runs against 0.1.0's importer, on one node of a busy host, a repeated
import then took 1.04, 1.13 and 1.04 times as long, and a first import 0.79, 0.93 and 0.91 times.

## Guessing less

The layout used to be the one that most lines fit, and a column's type the widest that its cells allowed. Both
always gave an answer. Now the header is the line that names the columns, or the first line, and a rival
reading is an error that names an option. We kept one guess: `4.12e+08` is read as an exact id, because R writes
that form only when it is the shorter and loses nothing. Spreadsheets write `E+` and do round, so that is refused.

We considered taking quoted digits for text, which would type a gauge number rightly in a part without leading
zeros. But some tools quote every cell, so the parts of one command are surveyed together instead.

## Checks

The three sample data sets give the digests that 0.1.0's importer gave, once the marks of kept entities are set.
Of 155 respelled copies of three small tables, one was misread: an id with a no-break space between its thousands. It is fixed.
