# A transaction on a retired node committed over what was swept

**A loss. Found by** a model that read the design's own "What remains", and shown on real processes by another model, testing independently.

**How it showed.** Weak transactions read rings of five entities. Their node was cut off and retired, and the rings were unlinked. After 150 s a pass removed them. As the cut ended, each transaction put one prop on its ring's first entity and linked it.
The commits were acknowledged, and left one entity without its type, its other props or its ring. With `retire --cancel` before the heal, all 24 of 24 did.

**Cause.** There were two ways to pass a node over. A node that is [given up](../../design/dead-nodes.md) is fenced: every shard refuses it until it knows. But the collector also kept a clock of its own for retired nodes, and stopped asking one after 150 s of silence, without telling anybody.
Only the node's own notice of its retirement ended its transactions. That came too late for a commit under way, and never after a cancellation.

**Fix.** The collector's clock is deleted, and it passes a silent node over only once that is fenced. Retirement merely shortens the time after which the catalog gives the node up, to 70 s after it is absent, which is about the old 150 s after it fell silent.
The mark is in the node's lease stop and not in its retirement, so `retire --cancel` leaves it.

**Cost.** A cluster whose upgrade to 0.6.0 is not finished gives no node up, so a retired one that was not stopped in good order holds garbage back there for a day. Nobody is passed over while a shard lacks its majority. A node with much data is declared absent later than after a minute.

**Test.** `DeadNodeTest.aNodeThatWasRetiredInACutCommitsNothingOverWhatWasSwept`. Before the fix the commit was acknowledged.
