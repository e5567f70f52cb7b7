# A late copy of a reset ran again

**Found by** a model, testing independently.

**How it showed.** A proxy held a client's first request for over eleven minutes. The client had long had its answer by another node. The copy then reset the branch again, and undid the commits made since.

**Cause.** A request was known only by its receipt, which goes after ten minutes. That held for merges, picks and reverts too.

**Fix.** The commit that removes a receipt stores its request's id under a key of its own, for good. A request that has that but no receipt is refused.

**Ways not taken.** A date in the request would bound the records, but needs the client's clock or one more call, and helps no existing client. Keeping the receipts would make each merge read all earlier ones.

**Cost.** One look-up and one small record for each merge, from cluster version 2 on. A request that committed nothing has [a row in the catalog](late-copy-of-a-stopped-merge.md) instead.

**Test.** `LateMergeRequestTest`.
