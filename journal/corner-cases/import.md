# Corner cases of import

As of 0.6.0. The [reference](../../docs/reference/import.md) has today's rules.

## Beside other writers

Others may write to the branch meanwhile, and so may other imports. A row's value replaces whatever its entity has under that name by then. Each commit checks that the links and types that it rests on are still as the import read them.
Of a hub or a busy entity it reads only the links that it changes, and the table's other links there are checked after the last commit. If `--replace-all` has removed anything, it then also checks that all its rows are still there, and puts back any that are not.
If any have changed, the import compares the files with the branch again, and writes what is left. That comparison may refuse a row, and the earlier commits then stay.
It also compares again if it has `--replace-all`, and another such import has written meanwhile. The two take turns, and the one that ends last counts.
After 20 comparisons the import stops with `Conflict`, and you can run it again.

## Corrected tables

The link of a reach between junctions also stores the reach's id. The import looks for it at the junction that the reach's props name. If some reach has none there, as a new one has not, it reads all links of the branch.

So `--replace` takes the files for all the table's links of the sources that they name, and of the entities in `--entities`. It also removes
a prop of an entity or link whose cell is empty. In JSON that is a field which is null, or which only other rows have, and
the props that came from an object go with it. Props for which the table has no column stay, and so do those of ignored ones. A JSON field that is null, or a Parquet column of the null type, that has no value in any row counts as an object,
so the import is refused where the branch has both `flow` and `flow.max`.

A delimited file of links that has not even a header is refused beside a file of entities. Use `--update` for a file that has only the changed rows. `--replace` refuses a file that looks like one: none of its links is on the branch
unchanged, and for some source it corrects one link, leaves out another and adds none.

An entity whose rows have all left the table stays, with its links. `--replace-all` says that the files are all there is of their types. It does what `--replace` does,
gives up every other link of the table, and deletes every entity of the files' entity types that
has no row, with its outgoing links, whoever made them. Untyped entities count as a type only if one in the files ends up without any. A row that still names such an entity is treated as `--missing` says, and the import is refused
if some other link leads to one, or if a delimited file of links has not even a header. It reads the whole branch, so try it on a fork and look at the `diff`.

A new name is a new table. But it may be one that was loaded without a name, so the import [asks](../../docs/reference/import.md#links-in-doubt) about links that have the name which it would get without `--table`.
It may also be a named table under another name. So while none of the files' sources or reaches has a link under the new name, the import asks about another table's links if its rows repeat a link of that table, or if an option says that they correct something.
Pass the old name then, or `--add` for a second table. Files that repeat none of the old links and come with no such option are a second table.
To keep a stored table's name while its columns change, pass that name, such as `--table to:downstream`. A default name covers only the files' link types, whether or not you pass it.

| A link that no row lists is in doubt if | And |
| --- | --- |
| It stores no table, and the import would remove it if it were the table's | It has a type of the files, and a key that the table could give it: `0`, `0-1` and so on, or any if the table has a `key` column |
| It stores no table, and its key is the id of a reach between junctions | The reach has no link of its own |
| It stores no table, wherever it lies | A stored reach between junctions has no link that is known to be its own, and the type and key fit as above |
| It is another table's, at a reach that has none of this table's, or where `--replace` or `--replace-all` would remove it if it were this table's | This table has a default name, so it may be the other one with new columns. `--table` with either name decides too. An outlet is not asked about a link from `links` that has a prop for which the river has no column |
| The same, and it has the name that this table would have without `--table` | This table has a name of its own. A table of links is asked only while its sources have no link under that name |
| The same, and it has only other names | This table has a name of its own and no link at the files' sources or reaches, and it repeats a link of that table or has `--update`, `--replace` or `--replace-all`. With no option, a table of links is asked only about sources that get a new link |
| The table gives it up, and another table has it too | One of the two names is a default one, so again they may be one table. A river's default name and `links` count as two tables: the link stays, with a note |
| It has the table's default name, but a type that no row has | The table has a column of types, and the import is `--replace-all`, or changes no other link of the reach |

A link that a release before 0.3.0 imported has a hash of its props for a key, and gets the key `0` when an import changes them. Once a program has changed them, the key looks like one that a client before 0.4.0 generated. So any key of 7 to 16 hexadecimal digits can be in doubt. Keys that are generated now begin with `k`, and are not.
If it came from a river table, it also has copies of the reach's props. Importing its row again removes those that equal the reach's, and
`--replace` removes the others too. On a link with the key `0` such props may be a user's, so they go only when the row changes one of them.

## CSV

These make no difference: byte-order marks, also those of files that were joined, any line ends, empty rows, comments or a title above the
header, spaces around unquoted cells, columns that are aligned with spaces, a repeated header, a line of
dashes under it, NumPy's `#` before it, and the format row of the USGS's RDB tables. Where spaces align the columns, a row may end early. Spark's `\"` is recognized in the first 200
rows; further down it is an error that names `--quotes`.

These are refused: a row of units or of totals, a second header with other columns, a line above the header that is as wide as a row, a
header that looks like data, a row that begins with `#`, words without quotes that are aligned as one cell, a file that two delimiters fit, and a quoted
cell whose lines look like rows, as those between two ditto marks do. So are ids that all hold tabs or runs of spaces, until `--delimiter` is given: in a table from EPANET, `;` only marks comments.

A row is taken for a second header if its id, or each of its ends, is that column's title in any case. It is too if it has no number under a word, and repeats two titles, or one beside an id such as `dam_id`. So `ID,Idaho` under `ID,NAME` needs `--one-header`.
A row with other rows below it is also taken for one if it is all words in small letters, or all in capitals, as the header is, while no other id is such a word, nor any other cell of a second column.
A second header that has neither the titles of the first nor another form than the rows cannot be told from a row, and is read as one. Pass such tables as separate files.

Columns are found in any case. A prop is named as its header spells it, unless the whole header is in
capitals, or capitalized, while the id or source column was asked for in lower case. Then the props get
lower-case names, with a note. `--prop-case keep` or `lower` decides instead. Parquet follows the same rule. New names count as part of the header, so declare a type in its case, as in `--rename KM=KM:double`.

| Header | Option | Props |
| --- | --- | --- |
| `id,flow`, `ID,FLOW` or `Id,Flow` | | `flow` |
| `ID,lengthKm,Q` | | `lengthKm`, `Q` |
| `COMID,LENGTHKM` | `--id-column comid` | `lengthkm` |
| `COMID,LENGTHKM` | `--id-column COMID` | `LENGTHKM` |
| `~ID,KM:DOUBLE` or `:ID,KM:DOUBLE` | | `km` |
| `:ID,NAME` | | `NAME`, since Neo4j spells `:ID` this way |
| `:ID(DAM),KM:DOUBLE` | | An error that asks, since the id space becomes part of the ids |

An empty cell is no prop. What the branch holds under a column's name decides its type: `3` is 3.0 among doubles,
`4.0` is 4 among integers, `13` is text among codes, and a word among numbers is refused. A fraction among integers is
stored as a double, and the other rows stay as they are. The import looks at the table's own entities or sources, and then at the others of their types until it finds the prop.
So a new column of numbers or codes has it read all entities of those types, or for a prop of links all links. A type in the header spares that. For a column of words, which is text in any case, the search ends after 100,000 entities or 2,000 sources.
A number that replaces a number keeps that one's type in any case, if it can do so exactly.

In an RDB table, the format row decides where these rules would ask: `010` beside `.1` is text under `3s`, and a number under `3n`. A column of plain numbers holds numbers under either.

Where all ids, ends, types and keys that are words stand in quotes, as R writes them, an `NA` without quotes is none of these.

Ids and keys are text. Among whole numbers, `17.0` and `4e+05` are the ids `17` and `400000`, and `NA` is
none. If any column of ids has `1.5`, the id `1.0` stays as it is in all of them. Where the branch has an entity with
one of the two spellings, that decides, and for a key a link of the row's source and type does. An id that may have lost digits (`4.12346E+11`), or that may
be either a code or a number, is refused until `--text-column` or `--number-column` decides. A river's column of ends gives text
props if it has a fraction that a double would spell otherwise, such as `2.10`.

Beside a plain column of ids or sources, a title such as `gnis:id` is a prop's name, unless its last part is in capitals.
In any format, an id or source is not plain beside `:ID`, `:START_ID` or `~id`, nor in Parquet beside a title such as `uid:ID`.

## JSON Lines and Parquet

Both keep their own types, except that a whole number becomes an integer or a double as the branch has it, and text where it replaces a code.
The values in `props` stay exactly as they are. A JSON row has its props beside its id, or in an object `props`. An outlet's row in
a river table may lack the target. A file is refused if one row would take `to` for its target and another `target`, unless the first has `from` as its source. The fields of an object or structure become props such as `bbox.xmin`, and a list of
lists or objects becomes JSON text. Null in a list of values is an error, and so is a row in which both ends of a link are lists.
Beside a plain id or source, a field such as `survey:date` keeps its whole name. An option may give a JSON field by its number only if no row has another field in that place.

Parquet may be uncompressed, or use Snappy, gzip or Zstandard. A row group that is too large for the heap is read more slowly, a page of each column at a time. An ignored column takes no memory, unless another column has a dot in its name.

| In Parquet | Becomes |
| --- | --- |
| Dates, times, the durations of Arrow and pandas, and the intervals of Spark | ISO 8601 text, such as `PT1H30M` or `P1Y2M`. DuckDB's infinite dates are `infinity` and `-infinity`. A date before 1582-10-15 in Spark's former calendar is an error |
| What its writer stores wrongly or without a unit: fastparquet's durations in seconds, in milliseconds or as categories, its times in seconds if they have fractions, a pandas duration in a folder's name, and Polars' integers of 128 bits | An error that names the column. Convert it before writing |
| An integer to which the metadata of Arrow, pandas or Avro gives another meaning, such as a period or an extension type, and any type of Spark's that import does not know | An error that names the column and the type. Arrow's `bool8` is a bool |
| Decimals | Doubles, or integers if their scale is 0. One that would lose digits is refused: `--text-column` keeps them, and `--number-column` rounds. Those that CockroachDB stores as text are an error |

## Folders

| Format | Refused |
| --- | --- |
| Delta Lake | Once it has removed a file or dropped the start of its log, if it maps its columns' names, and if it has a file that the log does not add |
| Delta Lake, or a stream of Spark's | Also if the whole table is given, and lacks a file that the log adds |
| Parquet with a `_metadata` file, as Dask and fastparquet write it | If that counts other rows than the files hold, as when a smaller table was written over a larger one |
| A stream of Spark's, or a write of Databricks' | If it has a file that was not committed, or was replaced |
| Hudi, Iceberg, Paimon, Hive ACID | Always |
| DuckLake | If it has a file of deletions. Its catalog is elsewhere, so import cannot see other changes |
| Any other folder whose name begins with `.` or `_`, beside Parquet files or files such as `part-0.csv` | Unless it holds only tables, or is a common tool's, such as `.git`. `_temporary` is refused unless it is empty or has `_SUCCESS` beside it |

## In parts

| Refused | When | What to do |
| --- | --- | --- |
| A branch that is not empty, the options for [corrections](../../docs/guide/import.md#importing-a-corrected-table), `--missing create` | At once | Import without `--part` |
| Another export, or other file names, options or `N` than the first part had, or a file that has changed since it was checked | At the part's start | Use the same, or start anew |
| A copy of a file that differs from the one which another part has checked | Before that part writes | Give all parts the same files |
| A file that is written to while its part runs | Before the part goes on from that file | Run that part again, with the file as it was |
| An import that has ended, if the branch has changed since | At the part's start | Nothing, or start anew |
| A column that two files read differently, such as one with only `3` in one file and `3.5` in another | Before anything is written | Give its type, as in `--rename flow=flow:double`, or pass `--text-column` or `--null` |
| An id or key such as `17.0` or `NA` in delimited text | Before anything is written | `--text-column` or `--null` |
| Several rows for one id, as for a reach that splits, or for one link, as for parallel links without keys | Before anything is written if they are near each other in one file, and otherwise by the final count at the latest | Join the rows, list the ends in one cell, or add a `key` column |
| A row that gives `root` another type, except in an export | Before anything is written | Leave its type empty |
| A cell that seems to hold several ends | After the sending | Start anew with `--split-ends` |
| An end that no file has as an entity | After the sending | Run that part again with `--missing skip` |
