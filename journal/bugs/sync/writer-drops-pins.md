# A writer could drop a partner's pins

**Found by.** A model, testing independently.

**How it showed.** A hand-made `Release` with false holdings did what `partner forget` denies a writer. After retention the partner's study could not be merged home.

**Cause.** The source believes the holdings that the caller passes on, and cannot ask the partner.

**Fix.** A partner's pin names the user whose sync set it. A writer releases only its own, and an admin any.

**Cost.** If another writer takes over the syncs, or after an upgrade, the last snapshots that were pinned before stay until an admin runs a sync or forgets the partner.

**Other ways.** Refusing stamps that were never sent would stop this reproduction, but not holdings that leave out a merge base. Making `Release` an admin's call would leave every pin of a writer's nightly sync.

**Tests.** `SyncRightsTest.aWriterReleasesOnlyThePinsOfItsOwnSyncs`.
