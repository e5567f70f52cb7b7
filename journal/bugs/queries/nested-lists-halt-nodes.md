# Lists nested over many clauses halted nodes

**Found by** a model, testing independently.

**How it showed.** 605 clauses that each wrapped a value in 49 lists overflowed the stack, and two of three nodes halted.

**Cause.** Brackets are limited within one expression, but a list's static type went on nesting from clause to clause.

**Fix.** A type forgets its items at the depth that no value may pass. Any other overflow of the stack during planning, which shares no state, is now an error of the query.

**Cost.** None.

**Test.** `BoundedWorkTest.theTypeOfNestedListsStaysShallow`. No query is known that reaches the second rule, so that has no test.
