# Two commits with one id were taken for one, or both acknowledged

**Found by.** A model, testing independently, showed that such commits lost each other's writes. That had been mended for two prepares that meet on one shard. Reading the recovery showed what was left.

**How it showed.** In the simulation: each of two commits was prepared on one of two shards, and the recovery committed those halves. Two that met on no shard were both acknowledged, and `resolve` named one.

**Cause.** An attempt was known by the client's id and its number, and all transactions counted from 1. And no one place saw all commits that have an id.

**Fix.** Each transaction counts its attempts from a random place, and a shard reports the outcome of the very attempt that is asked about.

An id has a position in its branch, and the shard that holds it takes part in the commit (`IdChecks`). Its leader looks for the id among the commits under way, in its journal from the id's `sent` on, and in its parents' journals.
So nothing new is stored, and the check outlasts elections and splits. The Java and Python clients, whose ids are unique by construction, say so in `Commit.id_is_new` and skip it.

An id is all three of its fields, on one branch. A commit that repeats only `client` and `sequence`, with a `sent` from after the first commit, is another commit, and `resolve` tells the two apart.

**Weighed and left.** Binding an id to the stream that issued it would refuse released programs, which choose their own. Binding it to the node that issued its `sent` needs a number for each node in 14 bits,
and that node's memory is lost with it. Remembering five minutes of ids takes hundreds of megabytes at full load.

**Cost.** Four bytes for each commit in the journal. A commit of a plain gRPC program, or of an older client, waits for a search of the journal, and on a branch with several shards it mostly needs one shard more.

**Tests.** `ReusedIdTest`. A quarter of the campaign's users have their ids checked.
