# `AlreadyExists` was raised for an entity that never existed

**Found by** a model, testing independently.

**How it showed.** A transaction linked to a new id, and then created it. The commit said that the entity exists already. A loader that takes that for "done before" stored nothing, in silence.

**Cause.** A blind edit assumes that its entity exists, and leaves the check to the shard's leader. The `create` was judged by that assumption, and a plan that fails is never sent, so nobody checked it.

**Fix.** Before a `create` fails over such an assumption, the plan reads the entity's header. If there is none, the earlier edit is to blame, and the error is `NotFound`. The opposite assumption needs no read: after a `create`, only the transaction's own `delete` makes an edit fail with `NotFound`, and that is then true.

**Cost.** One read, in a commit that fails either way.

**Test.** `EditBeforeCreateTest`.
