# A stuck job held up all others of its kind

**Who found it.** Models that tested merges beside a lost shard and rebases beside large merges, and one that then read the other queues.

**How it showed.** A merge from a shard without a majority stopped its lane's merges for two minutes. A rebase kept its branch frozen while it queued behind other people's large merges. Four pages of one sync could stop every `diff` and `digest`.

**Cause.** A job kept its place at a gate whatever it waited for, and a rebase passed the merges' gates a second time.

**Fix.** [Places are lent for half a second](../../design/job-gates.md). A rebase queues once, before it begins. A list of changes waits for its shard before it queues.

**Cost.** Slow jobs now run side by side, each charged to the heap's budget.

**Still so.** A job that got the [budget's last room](../../../docs/design/load.md#memory) keeps that turn while it waits for a shard. That was read, not tried.

**Test.** `StuckJobsTest` has one for each gate, and `JobGateTest` has the bounds. `ArchitectureTest` lists who may use a plain gate.
