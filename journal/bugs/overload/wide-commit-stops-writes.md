# A wide commit stopped all writes when its gateway died

**How it showed.** A strong transaction had scanned 4,096 shards. Its gateway was killed during the commit, and no write to `main` succeeded for 36 s.

**Cause.** Recovery could not tell a slow gateway from a dead one, and waited longer the more shards there were. The read locks covered the whole branch meanwhile.

**Fix.** Recovery [asks the gateway](../../design/stuck-and-wide-commits.md#a-wide-commit) after a second, and two shards recover for all. On 1,024 shards the stop fell from 9.1 s to 1.5. On 4,096 it was 3.8 s.

**Cost.** Each prepare stores its gateway's address.

**Test.** `WideCommitTest`.
