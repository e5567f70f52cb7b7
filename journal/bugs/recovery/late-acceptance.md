# A late `--accept-branch` ended a later quarantine

**Found by** a model, reading the code, in a search for the mistake behind [the late retention](../branches/late-retention.md).

**How it showed.** In the simulation, an acceptance of `*` that was sent before a revival and arrived after it freed the branches that this revival had quarantined.

**Cause.** The call was declared idempotent, so clients sent it again without a ticket. It is that only between two revivals.

**Fix.** It has an id and a ticket, like other changes to the catalog, and conflicts if a quarantined branch is newer than the ticket.

**Cost.** Two fields in the request and one more round trip. Nodes of 0.4.0 ignore the fields, and requests without them work as before.

**Test.** `LateSettingsTest.aLateAcceptanceDoesNotEndALaterQuarantine`.
