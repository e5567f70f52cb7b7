# A revival took effect long after its command had failed

**Found by** a model that stopped the commanding node at each step of a revival of the catalog.

**How it showed.** The node that ran `revive` froze, or was cut off and died, just after it had stored the revived catalog. The operator got no answer and started the lost nodes after all, and the cluster went on with its old catalog.
When that node returned, all others followed it. A branch that had been forked and written meanwhile was gone, and the formerly lost nodes set their data aside. It was seen only in the simulation. On a real node the window is one flush of the store.

**Cause.** The commanding node adopted and flushed the catalog before it told anyone. The claims that stood for the others' consent last 10 s, but a node follows a longer list of revivals at any time.

**Fix.** The commanding node only proposes the catalog. Another node adopts it if its claim still stands and its own catalog has not moved, and the commanding node then learns of it like any node that is behind.
So the revival either exists on a node that stays up, or nowhere. A node that is the only one left adopts it directly.

**Considered.** Refusing a late revival on the nodes that have gone on. The lost nodes cannot make that check, since their catalogs are rightly newer, and would still set their data aside. Durable claims would close the case wholly, but one dead node would then stop the catalog until a further command.

**What is left.** If the commanding node stops in the middle of its proposals, and every node that got one stops too before it reaches another, those nodes could still bring the revival late. [The others now turn clients away until they know](revival-on-stopped-nodes.md).

**Cost.** One more exchange in each revival of the catalog.

**Test.** `ApplyingARevivalTest.aNodeThatStopsInTheMiddleCannotUndoWhatTheClusterDoesWithoutIt`, which failed on 12 of 12 runs without the fix.
