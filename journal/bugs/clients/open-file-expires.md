# An open file could not be read once its stamp had passed retention

**Found by** a model that tested the code.

**How it showed.** With a retention of 10 s, a read half a minute after `open` raised `Expired`.

**Cause.** The file holds a transaction, which keeps its snapshot. But it reads each chunk in a new one, and none may begin past retention.

**Fix.** It then reads through the one that it holds, in Python and in Java.

**Cost.** Such reads go one at a time, each after a refusal, and end with that transaction's node.

**Test.** `test_an_open_file_outlasts_retention`. Java's has none.
