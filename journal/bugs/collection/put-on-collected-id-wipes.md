# A put on a collected id made the merge wipe the target's entity

**Found by** a model, testing independently. `main` silently lost a dam's type, other props and content, depending only on whether a pass had run in the fork before its `put`.

**Cause.** The new header replaced the remains of the old one, and merges count the remains of a body only under a collected header. So the put passed for a user's removal of everything else.

**Fix.** A put that finds remains keeps the old header as remains under another key, and leaves a mark that readers take for a removed prop (`Rebirth`). Merges lay the new body over the old. The mark
is part of the body, so a delete ends it, and sweeps, syncs and backups carry it.

**Cost.** A put of an entity that does not exist reads the stored header too: one more read for each 1,024 of them, in each layer. `create` is blind, and still replaces the old body.

**Test.** `MergeRebirthTest`.

A tester of this fix, also a model, found that a put which removes a prop wrote nothing, since the new entity lacks it. A marked entity now gets the record.
