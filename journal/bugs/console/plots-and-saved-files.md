# Plots, saved files and searches showed wrong values

**Found by** a model that tried the console in Chromium, as a user would.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A peak stood over the date before its own | Ticks lay on round milliseconds, and their labels cut the time off | Ticks lie on whole units of time, and a label says all of its tick |
| Labels of large values lost their first digits | The margin was fixed | It follows the longest label |
| A histogram of 0.3 and 0.30000000000000004 was empty, and small ones counted 0.2 rows | The bars were narrower than a double can tell apart | Values within a trillionth count as equal, and counts have whole ticks |
| A plot of the first 60 of 200 branches did not say so, and a line ran across nulls | Only the table knew, and such points were dropped | The plot says it, and the line breaks |
| One value for each branch lay all at row 1 | Each branch was its own line | They are plotted along the branches |
| Saved lists had marks of direction, and bytes cut to 16 | The file took the page's text | Lists, maps and entities are saved as JSON |
| A misspelt prop gave only 0 | The page never asked for warnings | It asks when a column is blank, as the command does |
| A pasted Persian word found no row, and U+202E in a type or message turned its neighbours | The filter searched escaped text for what was not escaped, and some texts were not escaped | Both are escaped alike |
| `s-[12]` was refused, and Branches found nothing by two labels | Each page had its own rule | They follow the command and the Query page |
| Going back to a long log showed other rows; `main` had no link to its log, and merges were not marked | The number of loaded commits was forgotten | It is remembered; a link and a column were added |

**Cost.** A query with a blank column takes one more pass over the branch. Only the first page of that answer is read, so on a very large branch the warning can be missing.

**Test.** `PlotsAndFilesTest`, in Chromium. All ten cases failed before the fixes. The column for merges has no test.
