# Copies without room filled the disk, or repeated for ever

Found by a model, testing independently. A copy that did not fit began again every four seconds and blocked its shard's refill. Two at once filled the disk, and the node then failed at every start.

**Cause.** Each transfer checked the room for itself alone. Nobody heard that it had failed, and a leader waited for a learner as long as that answered, even after the move was cancelled.

**Fix.** Transfers share one account of what is yet to be loaded. A refusal is reported for 20 s, in which the steward cancels the move and plans around that node. A leader stops adding a member when the catalog's change is no longer the one it began with. A start without room to finish a load gives the state up as if it were damaged.

**Cost.** A copy that was refused is tried again only after 20 s.

**Test.** `CopiesWithoutRoomTest`.
