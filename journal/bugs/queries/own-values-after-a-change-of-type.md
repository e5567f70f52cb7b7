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

## The second fix

That price was a wrong answer, and 0.6.0 has it. Now a commit that creates an entity with props, under an id that its fork inherits, also writes a mark: a removed prop with a name that nobody uses. With that in the fork's own layer, all of the header's props count.

| Option | Verdict |
| --- | --- |
| A flag in the header | Earlier releases refuse a header with an unknown field in a sync |
| Mark the change of type | The forks of 0.6.0 have no marks, and would show inherited values as their own |
| Mark the deletion with a tombstone | It hides nothing, so it may be pruned |
| **Mark the creation** | Every release already stores, syncs and resets removed props, and the next delete takes it along. No stored data changes its meaning |

**Cost.** One record for each such entity. A `create` looks the inherited header up anyway; a `put` does so only if it has met a header's tombstone or remains, or follows a delete in its commit.
At first every `put` that created an entity in a fork looked it up. The cache answered for a single one, but a commit of 30 made 3 remote reads instead of 2, and one of 5,000 made 15 instead of 10 (`PutReadsTest`).
An entity that an earlier release created again has no mark, and reads as before.

## Test

`test_own_values_after_a_change_of_type`, and `AcrossTest.anEntityThatTheForkHasCreatedAgainIsAllItsOwn`, which failed on every seed.
