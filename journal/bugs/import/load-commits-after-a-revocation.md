# A load committed after `protect` or `token revoke` had returned

**Found by** a model, testing independently on real processes of 0.6.0.

**How it showed.** An admin shut a user out while the cluster checked that user's million rows. Both calls returned at once, and the load committed afterwards.

**Cause.** Rights were checked in the step from open to checking, which decides nothing. The step that commits runs on the catalog's leader, which did not know who had sent the rows.

**Fix.** The load's row lists every token that began it, added rows or ended it. The update that commits checks them all, the branch's protection and its owner's quota. The driver makes the same check on open loads every second, since a user who is shut out can no longer undo one.

**Cost.** Revoking a token that has sent rows undoes the load, even if the same user goes on with a new token. Parts then load anew. Checking only the last sender would have committed whatever a stolen token had added.

**Test.** `LoadRightsTest`. All three cases failed first, on every seed.
