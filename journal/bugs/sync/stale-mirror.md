# A weak read of a mirror could be of any age, and reported 0

**Found by.** A model, testing independently.

**How it showed.** A cut-off or resumed node served the sync before the last for as long as it was behind, with `snapshot_age` 0, also to clients that reached fresh nodes.

**Cause.** A mirror's stamp is in the catalog, and weak reads took it from the node's copy.

**Fix.** A transaction on a mirror begins by refreshing the copy. A node that is cut off from the catalog refers the client to others, or else reports an upper bound on its copy's age, which is the time since it last polled with success plus two polls.

**Cost.** A round to the catalog's leader for each weak transaction on a mirror, shared by those that a node begins together. It replaces one read of a replica. A frozen catalog makes mirrors `Unavailable`. Nothing was timed.

**Other ways.** Trusting a copy whose feed answered lately would save the round. But a relay's answer says nothing of its age, and a client would miss its own sync.

**Tests.** `MirrorFreshnessTest`.
