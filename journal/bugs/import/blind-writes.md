# An import overwrote what others committed while it ran

**Found by** a model, testing independently, in three forms. Reading the code for the fix gave two more.

| What ran beside the import | What the branch got |
| --- | --- |
| Strong transactions set `weir` on links whose `km` the import corrected | Some tens of the acknowledged props were gone |
| A second table added the same 20,000 links | No link had both tables' props or names, so a later correction of one table removed the other's links |
| A second correction rerouted the same reaches | Over a hundred of 300 reaches flowed both ways |
| Another table listed a link that the import was about to remove | The link went |
| A user created or typed an entity that the files have | It was retyped without `--retype` |

**Cause.** The plan was made from weak reads, and written minutes later in weak transactions. A link is always written whole. A `create` that found the entity there was repeated as a `put`, past all checks.

**Fix.** `Premises` keeps a hash of each link that the plan read, in a temporary file. Each commit is now a strong transaction that reads those links again. An edit is left out if a link between its ends
has come, gone or changed, or if its own table has another link at the end where the plan looked. A `put` or `delete` is left out if the entity's type has changed, or [that of a prop that it names](live-prop-stops-an-import.md), or a prop that names a link's end. What was left out is planned again.
A link from `root` is added only if there is none yet.

**Weighed and dropped.**

- Making imports take turns does nothing about other writers.
- A condition on links in the protocol would spare the second reading, but nodes of 0.4.0 would need this way anyhow.
- Starting over at the first change never ends beside a steady writer. So the rest of the step is written, and each plan is smaller than the last. For the same reason a commit that meets a conflict is cut in half.
- Comparing whole entities, or all links of a source, would let a busy counter or hub stop the import for good.
- Planning at one snapshot would be simpler, but a plan may take longer than retention.

**Cost.** The links of every edited source are read twice. Link edits are now sorted by source alone, since commits in the former Z-order would conflict with each other, so each commit touches more shards.
A hub's links are read again for each MiB of its edits, which becomes slow at millions of outgoing links. An import beside other writers may plan up to 20 times, and a later plan may refuse a row after some were written.
The counts of removed links and deleted entities are then those of the largest plan.

These are imports of 100,000 entities and 200,000 links into three nodes, which shared four cores with the importer and with other work. The two builds ran in turn.

| Links | 0.4.0 | With the check |
| --- | --- | --- |
| Between random entities | 14 s, 10 s, 13 s | 14 s, 16 s, 13 s |
| All from one hub | 10 s | 13 s |

Rerouting 20,000 reaches took 14 s and one plan while four threads made 6,193 `add`s to two of them, none of which was lost. The cost on many shards was not measured.

**Test.** The first five of `ImportBesideOthersTest`, which act between the plan and the first commit.
