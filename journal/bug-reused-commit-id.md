# The halves of two commits with one id were taken for one commit

**Found by.** A model, testing independently, showed that such commits lost each other's writes. That had been mended for two prepares that meet on one shard. Reading the recovery showed what was left.

**How it showed.** In the simulation: each of two commits was prepared on one of two shards, and the recovery committed those halves.

**Cause.** An attempt was known by the client's id and its number, and all transactions counted from 1.

**Fix.** Each transaction counts its attempts from a random place, and a shard reports the outcome of the very attempt that is asked about. A commit that meets another's prepare under its id is refused.

**Still open.** Two commits with one id that do not meet are both acknowledged. Each takes effect whole, but `resolve` names only one. To refuse the second, some one shard would have to see every commit of a client and remember five minutes of ids. The clients here never use an id twice.

**Cost.** Four bytes for each commit in the journal.

**Tests.** `ReusedIdTest`, with the open case marked.
