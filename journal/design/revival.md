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
