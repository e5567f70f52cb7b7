# A late copy of a sync's plan brought back a forgotten partner

**Found by.** The model that went through the API for calls without a ticket. It was shown in the simulation only.

**How it showed.** A copy of `Plan` that arrived after `partner forget` pinned the partner's snapshots again, and they held disk space for good.

**Cause.** A plan is too large for a receipt, so the call has no ticket, and nothing told a late copy from a new sync.

**Fix.** The catalog counts how often a partner has been forgotten. A plan's request names that count, and with a wrong one it is only told the right one.

**Cost.** Once any partner has been forgotten, each sync, export and backup asks for its plan twice.

**Other ways.** Dropping a call whose caller has left helps only if the node hears of that. A ticket would need a call that a source of an earlier release does not serve.

**Tests.** `SyncRightsTest.aLateCopyOfAPlanDoesNotBringBackAForgottenPartner`.
