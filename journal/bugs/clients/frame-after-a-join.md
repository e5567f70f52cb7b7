# Open: a joined frame turns integers among doubles into doubles

**Found by** a model, testing independently.

**How it showed.** A width of 7, among others of 2.5, came back as 7.0 after `frame.join(results)`, and then conflicted in a merge.

**Cause.** The integers are noted in `frame.attrs`, which pandas drops when it joins frames whose attrs differ.

**Fix.** None yet.

**What did not work.** Three ways were weighed, and none built. Objects or a dtype of our own survive a join, but break programs that rely on the documented `float64`. Writing every whole double as an integer retypes real doubles. The likeliest is for the node to leave a stored integer alone when a frame sets an equal double, which needs a read for each such cell, and takes away the way to retype a column on purpose.

**Cost.** None.

**Test.** `test_columns.py`, `test_integers_among_doubles_survive_a_join`, expected to fail.
