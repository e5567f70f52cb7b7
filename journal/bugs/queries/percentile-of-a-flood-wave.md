# A percentile of values that rise and then fall took quadratic time

Never released.

## How it showed

On real nodes, the median of 400,001 rising values took 0.4 s. With values that rise and then fall, as a flood wave does, it ran into its timeout of 15 s. So did two rising series in a row.

## Cause

Quickselect had replaced a sort, and took the middle value as its pivot. In such a series that is an extreme, round after round.

## Fix

The pivot's place is drawn at random. The seed is the wanted index, so the simulation stays repeatable. Sorted input no longer gets a perfect pivot, and takes a few passes as any other does.

## Test

`QueryCostTest.aPercentileCostsTheSameInAnyOrder` holds both series to three times the sorted one, by the simulated clock.
