# One sync released the snapshots of another that still ran

**Who found it.** A model that tested syncs beside merges and rebases.

**How it showed.** A sync ended in `Expired`, over a fork point of a deleted branch, when a second sync to the same partner finished meanwhile.

**Cause.** A release dropped every pin that the partner's holdings did not explain. The partner knows nothing of a run before its first chunk. The hour of grace went by a pin's stamp, not by its age, so it helped neither old stamps nor syncs of over an hour.

**Fix.** A sync's pins carry its plan's time until it finishes, as those of exports and backups did already. Cutting chunks renews the plan. The pump names its plans when it releases. Nodes of 0.4.1 honour such keys, so no cluster version is needed.

**Rejected.** Planning anew after `Expired`: frequent small syncs would starve a long one, and the snapshot may be pruned by then.

**Cost.** A sync that died, or whose command is of 0.4.1, keeps its pins until the first sync that ends an hour after it last read. A deleted branch that it was to send is erased up to an hour later. At first that was the day of backups, also after each successful sync by a command of 0.4.1; a model that reviewed the fix found it.

**Test.** `OverlappingSyncsTest`.
