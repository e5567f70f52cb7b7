# A limited merge took half of a reroute

**Found by** a model, with the manual's own example. A scenario put a dam into a river. `merge --type Dam` took the dam's two links but not the removal of the link that they replace, so the reach above had two outflows, and nothing said so.
The same selection cut the river where the scenario had removed a dam, and so did a selection of the links' type without the dam's.

**Cause.** Each link was selected by itself.

**Fix.** `Counterparts` notes the ends of the links that the merge adds or removes. If the source has made the opposite change at such an end, and that is left out, it is a `partial` conflict.
Preferring the source takes it too, and then its own counterparts. If that needs an entity which is not selected, the merge is refused.

**Other ways.** Taking the removal unasked would make the example work at once. But the store does not know that two changes belong together: a basin that gains a dam and loses a gauge looks the same, and an earlier bug was
[just such a removal](limited-merge-removes-unselected-link.md). A plain refusal would leave that basin no way to get its dam. Looking only at a link's source misses a new reach between the dam and the river below.

**Cost.** A limited merge that takes some links and leaves others reads the source's changes twice, and once more for each round of counterparts that it takes. It holds up to four hashes, at 32 bytes, for each link that it takes.

**Test.** `PartialMergeTest`.

## The rest of a change forked the river too

Random rivers on a real node, in which each reach has one outflow on both sides, showed it in 2 of 961 merges. A scenario leads a reach past its dam, and the target leads it to a canal instead.
A merge of dams that prefers the source takes the removal, and then the new link as the rest of that change. `Reroutes` still hid that link as one that is left out, so it saw no dispute, and the reach kept both outflows.

It now hears of the links that are taken besides the selection, and judges their ends again. The merge lists a `route` conflict and removes the target's link, as a full merge does.
The tests are `PartialMergeTest.restOfTheChangeReplacesTheTargetsOtherRoute` and the one after it.

## Preferring the source took too much

Every opposite change at an end counts as a counterpart. On a real node, with `--type Dam --prefer source`:

| The scenario | The merge |
| --- | --- |
| Dams one tributary of a confluence, and diverts the other to the sea | Takes the diversion too. |
| Adds a dam to a basin, and unlinks 2,000 of its gauges by links of another type | Removes those 2,000 links, so the gauges become garbage. |

Each is listed as a `partial` conflict, and without a preference the merge stops. Release 0.3.2 took none of them.
Pairing each taken link with at most one counterpart would have covered both, but not a basin that loses a single gauge.

**Fix.** The preference takes a removal only if selected links take its place at both of its ends, as `up > dam` and `dam > down` do for `up > down`. Any other makes the merge refuse, and name the link.
Links that were themselves taken as the rest of a change do not count, or the diversion would vouch for its own removal. Additions are still taken, since they lose nothing.

**Cost.** A dam that ends a river, or one at a confluence whose other tributary has changed, needs the links' type selected, or the target preferred and the old link removed by hand.

**Tests.** `PartialMergeTest.preferringTheSourceLeavesAnotherTributaryAlone`, which was marked and now expects the refusal, and the one after it.
