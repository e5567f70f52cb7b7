# A stored date plus a duration gave two joined texts

Never released.

## How it showed

`m.day + duration('P1D')` gave `'2000-01-01P1D'`. That still compares with other dates' texts, so `WHERE m.day + duration('P1Y') > '2001-01'` counted 5,635 of 6,000 readings, where all were meant.

## Cause

Props hold dates as text. `+` joined a string with whatever `toString` takes, and `toString` had just learned dates and durations.

## Fix

Unless one side is a list, `+` with a date, a time or a duration is arithmetic, and refuses a string. To join them, write `toString(d)`.

## A leap day, found with it

`date({date: date('2024-02-29'), year: 2025, month: 3})` gave the 28th of March. The year was set first, which cut the day to fit February. The day is now cut once, to the month that results.

## Test

`DatesTest` has both among its values and errors.
