# A late change of retention undid a later one

**Found by** a model, testing independently.

**How it showed.** A proxy held `set_retention("5s")` back, which ended in `OutcomeUnknown`. The admin set 30 days, and then the first request arrived and acted. The past was pruned within a minute. A branch's own retention and quotas did the same.

**Cause.** A request's ticket protects only the rows that its code compares with it. Two of these calls compared none. The third compared the branch's row, which a change of retention did not write.

**Fix.** The cluster's retention and the quotas are compared with the ticket. A branch's retention also writes the branch's row, even if the value stays. Every other call with a ticket was read for the same gap. They compare their rows, or only create something or revoke a token. One call had no ticket at all: see [the late acceptance](../recovery/late-acceptance.md).

**What did not work.** Comparing the row of the branch's retention was rejected on paper. It is removed when the branch returns to the cluster's retention, and an absent row looks older than any ticket.

**Cost.** All quotas share a row, so two admins who set some at the same moment may each need another round trip.

**Test.** `LateSettingsTest`.
