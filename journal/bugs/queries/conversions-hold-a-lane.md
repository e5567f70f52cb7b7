# `toFloat` of long texts froze all nodes

**Found by** a model, testing independently.

**How it showed.** One query converted 8 million digits for each of 100,000 rows. Its lane fell silent, and the client took the query to the next node.

**Cause.** A fix had removed the cap beyond which `toFloat` wrongly gave null. That cap had also bounded its work, which it never counted.

**Fix.** Every function now pays for the length of its text arguments, in the one place through which all are called. The forms for lists pay for each item.

**Cost.** A query on long texts gives way a little more often.

**Test.** `BoundedWorkTest.aFunctionOfALongTextGivesWay`.
