# `branch protect --writers ,` lifted the protection

**Found by** a model, testing independently, on b2a09857.

**How it showed.** It printed "only  may write", and anybody could write. A script with two unset variables gives that list. `--lift=false` did the same.

**Cause.** An empty list of writers is how the protection is lifted.

**Fix.** The command refuses to name no user, unless `--lift` is given.

**Cost.** None.

**Test.** `AdministrationTest`, where it protects a fork.
