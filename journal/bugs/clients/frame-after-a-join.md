# A joined frame turned integers among doubles into doubles

**Found by** a model, testing independently.

**How it showed.** A width of 7, among others of 2.5, came back as 7.0 after `frame.join(results)`, and then conflicted in a merge.

**Cause.** The integers are noted in `frame.attrs`, which pandas drops when it joins frames whose attrs differ. A missing note was read as "no integers".

**Fix.** Every column of numbers that is read now has a note. For a column without one, the client reads the stored values of its whole doubles, and sends an equal integer as an integer. That also covers integers which a join with gaps has made doubles.

**What did not work.** Weighed and not built: objects or a dtype of our own survive a join, but break programs that rely on `float64`. Writing every whole double as an integer retypes real doubles. Remembering in the process what it has read fails a worker that is handed a frame and joins it.

**Cost.** One [read](frame-compared-with-the-past.md) before such a frame is written, of the rows that have a whole double. A new frame's 3.0 no longer replaces a stored 3; the manual says how to retype on purpose. A joined frame that is written to other entities or another branch has doubles wherever that does not hold the integer.

**Test.** `test_columns.py`, `test_integers_among_doubles_survive_a_join` and the two after it.
