# A correction under another table's name forked a river

**How it showed.** Some thirty short scripts ran against 0.3.2 and against the first build with [origins](../../design/link-origins.md), on real nodes, and their links were compared.
In these, 0.3.2 had refused or had moved the link, and the new build kept the old link beside the new one without a word. No release had the bug.

| Script | Why the old link stayed |
| --- | --- |
| Export a river, edit a link's target, import the files. Or import an older export over a corrected river | With no option, only the table's own links and those without origins counted as rivals of a new link. An export owns none |
| Correct a river with a table of links and no option | The same |
| The same with `--replace`, after any earlier table of links | Another table's link was in doubt only while the import had seen no link of its own |
| Rename a river's column, import a part, then the whole with a new outlet | The same |
| Load a table of links, then a river in which one of its sources is an outlet | Every link of `links` at an outlet was taken for a canal |
| Import a table, repeat it with `--table`, correct it. Or leave `--table` out once | The first name went on holding the link. Only two default names of rivers were questioned |

**Cause.** "This table has a link on the branch, so it is not the other one renamed" was an inference, and one small import made it false.

**Fix.** That inference is deleted. Under a default name, another table's link is asked about wherever 0.3.2 would have removed it or asked. A shared link is asked about if either name is a default one,
unless one is a river's and the other is `links`. A link that stays for another table gets a note.

**Cost.** Two rivers of one link type under default names are refused on each import in which a reach has only the other's link, as they were in 0.3.2. `--table` with the table's own default name ends that, and the error gives it.

**What is left.** A name that the user gives for the first time is a new table, as it must be for a second table to load beside the first. If its first import is already a correction, the old links stay. That was narrowed later, for [a first name](correction-under-a-first-name.md) and [a second one](correction-under-a-second-name.md).

**Test.** `TableNamesTest`: all 11 cases failed before the fix.
