# A random sample across branches favoured the small ones

**Found by** a model, testing independently.

**How it showed.** With `ORDER BY rand() LIMIT 10`, a branch with 1% of the rows gave half of the sample.

**Cause.** Each branch kept its best ten, and the keys were then evaluated again for the rows' meeting. The survivors were all equally likely.

**Fix.** A key that varies is computed once into a hidden variable, before either sort. I first meant to do that for every key. But later steps find a key's value by its expression, and a subquery cannot be run again once the rows have met.

**Cost.** None.

**Test.** `AcrossAsAloneTest.aRandomSampleDrawsEachRowAlike`, which failed before.
