# `datetime.transaction()` changed within a transaction

**Found by** a model, reading the manual.

**How it showed.** Two queries of one transaction got different times, so what they wrote could not be found by one value.

**Cause.** All three clocks were the query's.

**Fix.** A transaction's queries share the time of the first.

**Cost.** None.

**Test.** `DatesTest.aTransactionHasOneTime`.
