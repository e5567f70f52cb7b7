# When a weak snapshot may be stale

## The problem

A weak read used to wait for a fresh replica for a fraction of its timeout, and then took whatever a replica within reach
had closed. Three commits had patched the fractions. Two reproductions showed that no fraction is right:
a connected cluster that was starved of CPU served snapshots 21 s old, and in a partial cut a client that reached
every node missed its own commit in 130 of 4,028 reads. Time cannot tell a slow peer from an absent one, and a node cannot
know what its client reaches.

## Options

1. **Never serve a stale snapshot unless the caller opts in.** The simplest, but the promise is that weak reads stay available in a partition, by default.
2. **Relay through other nodes.** It helps in a partial cut, but not when the client is the only bridge between two sides.
3. **Ask the network, and then the client.** Chosen. A kernel accepts a connection however busy its process is, so a failed
   dial is evidence that timing is not. A shard is cut off if each of its replicas either cannot be dialled or itself cannot dial a majority.
   The node then tells the client so, and only a client that has run out of nodes asks for the stale snapshot.

The wire flag that meant "first try" now means "fresh only". Released clients set it on their first try, so they still get an answer on the second.

## What was weighed and left

- Remembering for a few seconds which nodes are cut off would save a round of questions for each read. But with one shard led from each side of a partition,
  both sides would be remembered as cut off, and the client would miss its commits again.
- A later read of a transaction cannot move to another node. It is refused. Keeping the transaction open across that refusal would need a traversal to be resumable after a failure.
- A frozen majority now causes refusals where it used to give old snapshots. It cannot be told from overload.

## A client's stamps

`own_last` was never checked, and a shard let any stamp move its clock 30 s beyond *its own clock*, so each read moved it further.
The bound now counts from the wall clock, and a gateway accepts a stamp more than 3 s ahead only if the branch's shards have really come that far.
Two tests had used the hole to put a shard ahead; they now do that by an internal call.

## Found on the way

The change shifted the simulation's random draws, and one seed of 1,000 then showed a mirror that a sync had silently left behind.
A name's next branch had been sent at a stamp 4 ms below the last one's, whose shard was ahead of the clock, and a mirror never goes back.
The first guess was a stale copy of the partner's catalog. A sync now waits for the clock to pass the stamps that it sends.

## Names, and the past of a deleted branch

The rule above had not reached the catalog. A name was looked up in the node's copy after half of the timeout, the list of branches after a second, and a
read at a stamp never asked at all, so it could be served for a deleted branch. All three now go through `Views.current`, which takes the copy only on the network's evidence.
A read at a stamp pays one round of the catalog when it begins; that was not timed. Asking the replica would have been free, but a follower of any age can serve an old stamp.
Telling every node before a deletion returns would cost nodes times branches each night.

That change (049d8c25) was taken out again. With it, a client could not look a branch up while the catalog had no leader and no cut was in force, and `FoundingTest` requires that commits go on then.
So a catalog that does not answer for half of a call's time still gives a node's old names, and the past of a deleted branch can still be read for some seconds.
