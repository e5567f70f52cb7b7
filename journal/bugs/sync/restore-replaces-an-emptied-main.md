# A restore destroys the tags and the past of a `main` that was emptied

**Found by** a model, testing independently.

**How it showed.** Somebody deleted all entities by mistake, and the admin restored the last backup into the same cluster. That succeeded, and a tag with all later work was gone. Protection did not stop it.

**Cause.** The check that `main` is empty read only its present state.

**Fix.** The cluster also reads the layer's history, and refuses if any value but the root's header is stored. That covers retention and tags with one rule. A protected `main` is replaced only by its writers. The command looks at the log first, so that it seldom loads in vain.

**Another way.** Keeping the old `main` under a new name would refuse nothing, but clients that know it by its id would go on committing there.

**Cost.** A cluster whose `main` was tried out and emptied takes a full restore only after a retention.

**Test.** `RestoreIntoUsedClusterTest`.
