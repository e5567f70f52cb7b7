# One reader could keep every other user out of a lane

**Found by** a model, reading the code.

**How it showed.** In the simulation a reader left 100,000 transactions open. Every new transaction of any other user on that lane was then refused as overloaded.

**Cause.** `AdmissionControl` counted requests and transactions without regard to users.

**Fix.** It also counts by user. One who has under a sixteenth of a bound is admitted until the lane is a quarter over it.

**Not chosen.** A lower bound for each user would refuse work that a lone user can do today.

**Cost.** A lane may hold a quarter more. On a small heap open transactions use up the memory budget before they reach this bound, and the budget does not tell users apart.

**Test.** `FairnessTest.aUserWhoHasAllOfALanesTransactionsOpenKeepsNobodyElseOut`.
