# Reviving a shard from one replica

## The problem

A shard whose majority was gone for good stayed stopped, and with it every fork and backup of `main`. The only remedy was to restore the whole
cluster. In a cluster of three the catalog is lost in the same accident, so a remedy that needs the catalog would miss the commonest case.

## Options

| Option | Outcome |
| --- | --- |
| Force the voters of the survivor's log down to itself | Not built. The lost members still know its name. When they return they can elect each other, and any member follows a higher term. Every rule of [vouching](vouching.md) would need an exception, and the search of them would no longer apply. |
| A new shard id | Not built. Prepares on other shards name their participants by id, and stamps carry it. |
| Found the group again under a new incarnation | Built. Messages are delivered only to the incarnation that they name, so the fence exists already, and the consensus code is unchanged. |

The first plan founded the group at the usual index and term. But a gateway ignores a leader whose term is below one that it has seen, so it would never
have found the new one. Terms from the clock were the next idea, and fail because a lone survivor may have no agreed clock. Leaping to the next multiple of 2^40 needs neither.

The survivor's store lacks the entries whose commit it has not heard of, and the last acknowledged commit is usually among them. So the whole log is applied first.
The price is that an entry which a later leader had replaced can come back.

The catalog starts from the newest of the survivor's state and all answering nodes' copies. Otherwise a branch id that a shard already has data for could be given out again.

## What the simulation found

| Seeds | Failure | Answer |
| --- | --- | --- |
| All with a lost catalog | The call timed out, since every change first refreshes the catalog to see revocations | This call makes do with the node's copy |
| 7 of 120 | After two seeds were replaced, the third lost its disk and never found the catalog. Its only hearsay named itself, the former leader | A node that is still joining now also takes whoever surveys it as hearsay. The fault was older than revival |
| 7 of the 10 with nodes that were only cut off | A client on those nodes had commits acknowledged and lost | Not mended. They are a majority that cannot know. Leases from the catalog could stop them, but would stop every shard when the catalog is out of reach. The command tells the operator to switch them off, and the test starts that client 5 s after the heal |

## Second design: collect, plan, apply

The first design revived the catalog from whoever answered, and let it learn afterwards what it had missed: shards were unconfirmed until their leaders spoke, nodes listed children one by one, and clocks ordered rival revivals.
Six marked tests showed holes in that, from [pruned records](../bugs/recovery/revival-brings-back-pruned.md) to [two histories that both took commits](../bugs/recovery/rival-revivals.md). Each hole was a guess made while some node was silent.
So the command now hears every node first, and either corrects all rows at once or refuses. CockroachDB's recovery has the same three steps.

| Question | Options | Choice |
| --- | --- | --- |
| How to see a split in the unapplied end of a log | Apply the log first, or only read it | Read it. Applying would leave uncommitted entries in the store of a dry run, or of a revival that is then refused |
| How a node learns the new id, if connections with the old one are refused | Let one call through in the dispatcher, or add a kind of connection | A kind of its own, with one-way notices. The path of every other frame gains one read of a volatile field, and each refused dial repeats the notice, so nothing needs a retry loop |
| Whether revivals of shards alone get an id | At first not | A wrong guess. Lost nodes that reached the survivor but not the catalog would have gone on. With an id, any node hands them the catalog. That also made a guard against gateways with an old copy needless, which had been built on `forgottenIn` |
| What rival revivals do when they meet | The later or the longer wins, or neither | Neither. Each has named the other's nodes as lost, so the case is symmetric, and any automatic choice discards acknowledged commits |
| Two commands at once | Nothing, or a claim | A claim of 10 s on every node, the lowest address first. Otherwise the nodes could divide between two revivals that each count on all of them |
| Who founds the catalog | One of its members, or any node | Any node, since each has all of it. Otherwise the death of the founder in the middle would leave no way on |
| Rows that 0.3.2 left unconfirmed | Ignore the mark, or keep reading it | Keep reading it: nothing is erased under such a row, and the mark goes if the voters prove right. Ignoring it could erase the only replicas of a shard that had moved |

### What each rule costs in availability

| Rule | Cost |
| --- | --- |
| Every node answers or is named | One silent node holds up the revival of the catalog, and naming it gives up its whole folder |
| Every shard has a replica | The loss of all replicas of one shard, together with the catalog's majority, needs a backup for the whole cluster. Before, the other shards could go on |
| No replica has pruned by a newer catalog | A backup, in the rare case that a survivor's shards heard more than every catalog that is left |
| The id | All connections are made again at each revival, also of one shard. A folder that took no part refills from nothing |
| [Quarantine](../bugs/recovery/half-a-commit.md) | The branches take no work until an admin's second command, and a backup of all branches is refused meanwhile |
