# A scan of a fork's own values misjudged an entity whose type it has changed

Never released. Found by a random comparison of `scan(inherited=False)` with the props that each fork had set.

## How it shows

A fork changes an inherited entity's type, and changes it back. The props that the entity was created with then count as the fork's own.
Or it deletes the entity, and creates it with another type and equal values of the scanned props. Those then count as inherited.

## Cause

A change of type copies the header with its first props, and a creation writes a header too. The scan told them apart by whether the type differed and the values did not, which was a guess.

## Fix

| Option | Verdict |
| --- | --- |
| Refuse where the two look alike | That is every plain change of type, and every entity that is made again with its old values |
| A hidden prop, written when an inherited header is copied, which counts only in the fork's own layer | It stores the missing fact. Puts, merges, resets and rebases all write headers, and each must keep it true. Not built |
| **A meaning that the stored data decides** | A prop in a header that replaces an inherited one counts where it differs from the inherited value. The price is that an entity which is made again with an inherited value shows null for it. A `set` always counts |

## Test

`test_own_values_after_a_change_of_type`.
