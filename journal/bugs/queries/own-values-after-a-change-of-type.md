# A scan of a fork's own values misjudges an entity whose type it has changed

Open. Found by a random comparison of `scan(inherited=False)` with the props that each fork had set.

## How it shows

A fork changes an inherited entity's type, and changes it back. The props that the entity was created with then count as the fork's own.
Or it deletes the entity, and creates it with another type and equal values of the scanned props. Those then count as inherited.

## Cause

A change of type copies the header with its first props, and a creation writes a header too. `PropColumnsWriter.retypes` tells them apart by whether the type differs and the values do not, which is a guess.

## What a fix takes

| Option | Verdict |
| --- | --- |
| Refuse where the two look alike | That is every plain change of type, and every entity that is made again with its old values |
| A hidden prop, written when an inherited header is copied, which counts only in the fork's own layer | It stores the missing fact. Puts, merges, resets and rebases all write headers, and each must keep it true. Not built |

## Test

`test_own_values_after_a_change_of_type`, which is expected to fail.
