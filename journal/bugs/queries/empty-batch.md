# A large value cut a query's answer short

Never released.

## How it showed

In a river of a million reaches, the path to the outlet gave no row, and neither did a shortest path of 5,087 links. The same queries were right in Texas, whose paths have under 800 links. The TCK and the random tests passed.

## Cause

An empty batch means the end of a result. `FlatMap` ended a batch once a megabyte had been made for it, and a new value is paid for before its row is added. So a value of that size ended a batch that had no row.
A long run of duplicates under `DISTINCT` is paid for in the same way, and adds no rows at all.

## Fix

Only a batch that has a row can be full. What was paid for rows that never came is given back. It costs nothing.

## Test

`QueryPromisesTest.valuesLargerThanABatchLoseNoRows`, which counted 0 rows of 40 before.
