# Labels beyond a partner's limit stopped all syncs

**Found by.** A model, testing independently.

**How it showed.** 3,000 forks with 4 kB of labels were synced to a partner with a small heap, which rightly refused the last thousand. From then on every sync from that origin failed with the same error, also one of `main`, which had no labels.

**Cause.** Labels are copied when a run is published. Any sync publishes all complete runs of its origin in one change of the catalog, so the refused ones failed each later change too.

**Fix.** After a refusal, a sync publishes again without the runs that bring labels for branches which it has not asked for. Those runs stay complete, and are published once there is room.

**Cost.** While they wait, each round of a sync makes one attempt in vain.

**Tests.** A test on real nodes failed first, and has [since been replaced](refused-labels-stop-later-syncs.md). A first version in the simulation passed without the fix: it broke the limit of one branch, which is checked before a run is admitted.
