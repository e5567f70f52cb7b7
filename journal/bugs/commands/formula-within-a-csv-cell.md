# A query's CSV could run a formula, lose rows, or steer a terminal

**Found by** a model, testing independently, in three forms.

**How it showed.** The text `ok;=1+1;` in the second column became a cell `=1+1` for a reader that parts at semicolons, as spreadsheets do in much of Europe. A tab or a line break did the same. In a result of one column, a null or a text of spaces was a blank line, which pandas skips. And `--format csv` sent a prop's escape sequences to the terminal as they were.

**Cause.** Only the start of a text was checked. Quoting texts with a semicolon had been meant to cover the rest, but a quote protects only at the start of what the reader takes for a cell, which is in the first column.

**Fix.** The apostrophe goes wherever some reader may begin a cell: at the start, and after a semicolon, tab or line break. Blank texts and a lone null are quoted. Fields are escaped if standard output is a terminal, which `/proc/self/fd/1` tells; `System.console()` also asks for standard input. The console's CSV has the same rule.

**Cost.** A text with a line such as `- note` now gets an apostrophe within it. A CSV cannot be both exact and safe in a spreadsheet, so the guide names Parquet for exact values. In a result of one column, null and the empty text look alike.

**Test.** Three new cases in `test_table_files.py`, which failed before. `test_text_in_a_csv_is_no_formula` had demanded `a;=b` unmarked, and now demands the mark. No spreadsheet was run.
