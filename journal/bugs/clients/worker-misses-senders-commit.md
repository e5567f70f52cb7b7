# A worker that was given the `Database` missed the sender's commits

**Found by** a model, testing independently.

**How it showed.** 9 of 200 weak reads in a spawned worker lacked a commit that the sender had made.

**Cause.** Only a pickled branch carried the stamp of the sender's last commit.

**Fix.** The pickled database carries them for all branches, and a branch has its own by way of the database.

**Cost.** About 30 bytes in each pickle for each branch that the sender has written.

**Test.** `test_a_copy_of_the_database_has_the_senders_commits`.
