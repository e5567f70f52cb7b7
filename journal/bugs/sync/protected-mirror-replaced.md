# A partner's sync wrote and replaced a protected mirror

**Found by.** A model, testing independently.

**How it showed.** A mirror that was protected for `admin` moved with the next sync. A new branch of the same name then replaced it, without its protection and tags.

**Cause.** No step of a sync looked at the writers.

**Fix.** The updates that admit a run, publish it and hand on a mirror's name check the syncing user against the holder of that name. Runs that may not be published wait, and do not block the origin's others. A mirror that replaces a protected one takes over its writers.

**Cost.** Whoever protected a mirror only to keep it from being deleted must now name the syncing user too.

**Tests.** `SyncRightsTest`.
