# Lists of branches and tags came from an old copy

**Found by.** A model, testing independently. The tags were found by reading the code.

**How it showed.** After a fork had ended in `OutcomeUnknown`, a cut-off node listed the branches without it, though it had been made. A tag that had been moved could likewise stand for its former stamp.

**Cause.** These calls fell back on the node's copy of the catalog, and their answers have no age.

**Fix.** They refresh the copy, or are `Unavailable`. Every use of the copy was then gone through:

| Use | Why an old copy does no harm |
| --- | --- |
| Lists of branches, tags, tokens and partners; globs; a tag's stamp | Refreshed |
| A name | Refreshed, [witnessed](../../design/deleted-names.md), or [said to be in doubt](../branches/former-holder-of-a-name.md) |
| A handle | The shards know of deletions. A copy that says no is refreshed |
| Writers | [The shards send an old check back](../branches/protection-ignored.md) |
| Tokens | A revocation waits for every node, or names it. An unknown token is looked up |
| A mirror's stamp | [Refreshed, or its age is told](../sync/stale-mirror.md) |
| Every change | Its guards fail on an old copy |
| Ages | An old copy errs towards young, and [a gap is confirmed before it is stored](../branches/short-time-to-live.md) |
| Routes | A shard refuses what it does not hold |
| `status`, `branch usage`, metrics, the progress of syncs and collection | Left as they are: they must work without the catalog, and nothing is decided by them |

**Cost.** Without the catalog, branches and tags cannot be listed, and `at=` cannot name a tag. Stamps and times still work.

**Tests.** `OldCopyTest`; `Rights` in the campaign.
