# A busy node gave up on a repository that it could reach

**Found by** `RepositoryTest`, on a saturated machine. A first backup to S3 timed out "waiting for the partner or repository", and its chunks passed through the command. A large backup would so take days.

**Cause.** A node had 8 s for its first answer from the repository, and that decided for the whole job. The time included loading the S3 library, and its pauses before retries. This is from the code: the log does not say which wait ran out, or how it was spent.

**Fix.** A node waits as long for that answer as for a chunk, which is a minute. The library notices a firewall sooner, by its sockets' timeouts.

**Cost.** A firewall that drops packets delays a backup or restore until the library has made its eight attempts: by estimate 25 s, and at most a minute. A partner still has 8 s.

**Test.** `SlowRepositoryTest`.
