# Changing the case of a long string held a lane

Never released.

## How it showed

`toUpper` of a million `ß`, which a query of 70 characters can build, left a node's clients without answers for three minutes.

## Cause

The meter counted one pass over the string. But for each letter that becomes two, the JDK copies its whole result, so the time is quadratic, and a fiber cannot give way inside that call.

## Fix

Case is changed in pieces of 256 characters, with ticks after each, and many more for each sigma, for which the JDK searches the piece. Without those, a run of sigmas held another client's commit for 2 s. A piece ends at a space if it has one, since the small sigma depends on its place in a word. In a longer run without spaces, a sigma at the edge of a piece may get the other form.

## Test

`QueryPromisesTest.anEndlessQueryGivesWayAndEndsWhenItsCallerLeaves` has such a query.
