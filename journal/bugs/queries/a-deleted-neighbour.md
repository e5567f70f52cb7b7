# A walk still saw the links of an entity that its transaction had deleted

Never released.

## How it showed

A transaction deleted a gauge, and then counted the reaches without one: `MATCH (o)<-[:flows*]-(r) WHERE NOT (r)<-[:measures]-()`. On three real nodes it got 4,500 in place of 4,501.
The answer was right if the transaction only removed the gauge's link, and as long as no table answered the walk.

## Cause

A table knows nothing of a transaction's edits. It is told which entities they name, and declines a walk that reaches one. A new or removed link names both of its ends, but a deletion names only the entity, and takes all its links.
That is enough for links that the walk follows, since it then reaches the deleted entity. But the table also tests the links of the nodes that it returns, and those may lead anywhere.

The random tests end their walks with `NOT (n)-->()`, and had not met the case.

## Fix

If a walk has such tests, the neighbours of edited entities are doubtful too. The cost is an ordinary walk, for a transaction that has edited more than props next to what it walks.

## Test

`WalkAfterDeleteTest`, which lost its one row in both directions before.
