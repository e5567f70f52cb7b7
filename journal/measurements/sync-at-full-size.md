# Why the sync at full size became slower

The whole test syncs 50 million records while a node of the partner's twelve is killed every 2 s, up to second 73. The limit is 100 s.
ce806c46 took 108 s. 3164cb16e had carried 39 million after 106 s, when the machines were given back, and would have needed about 120 s. Each is one run, on different machines.

**The partner was not idle. It did the same work again and again.** The likely cause is a change of ours, ce9341fd5: [keeping all twelve nodes leading](../bugs/sync/a-third-of-the-partner-leads.md) tripled the calls that the sender allows itself,
and the queue at the partner became as long as a call may last. That is inferred from the partner's samples and the code. It has not been reproduced. The three fixes below have since been [built](../design/sync-queue-and-restarts.md).

## What is shown

| | ce806c46 | 3164cb16e |
| --- | --- | --- |
| Nodes that led shards when the sync began | 4 | 12 |
| Records confirmed, seconds 20 to 60 | 19.4 million | 5.9 million |
| Received by the partner's machines in that time, replication included | 32 GB | 42 GB |
| So for a record | 1.7 kB | 7.1 kB |
| The same, seconds 80 to 100 | 1.5 kB | 1.6 kB |
| A node's store near second 60, and the records confirmed by then | 3.4 GB; 25 million | 2.9 GB; 9 million |
| The same near second 100 | 6.6 GB; 49 million | 6.1 GB; 35 million |
| `ApplyChunks` in the samples near seconds 40 and 60: answered; failed or cancelled | About 1,900; 7 | About 590; 270 |
| `request_bytes` of the nodes that answered, near seconds 20, 40 and 60 | 12; 2; 2 GB | 14; 25; 18 GB |
| Second at which 2,600 chunks, one for each fork, were confirmed | 36 | 63 |
| Records a second, seconds 61 to 71, still through crashes | 540,000 | 520,000 |
| Records a second after the crashes, seconds 75 to 95 | 730,000 | 660,000 |
| Of 96 cores, seconds 20 to 60: idle; lost to the hosts | 43; 1.7 | 36; 6.3 |
| Restarts of over 6 s, from the kill to serving | 1 | 4 |

A node's metrics are sampled every 20 s and die with it, so the counts of calls are a part of all, and favour short calls. Bytes and processor time are the machines' own counters.
The failed calls had spent 4.7 s on average at their last node. The stores kept a surplus of about 12 million records from second 60 on, which fits chunks that were written twice and not yet merged away.
No partner's log shows a snapshot. The catalog had a new leader within a second of each kill of its leader. The source's samples end before the sync, so nothing is known of its side.

## What is inferred

The code gives these sizes, none of which changed between the two commits:

- `Places` gives each node that leads at the start a queue of up to 48 calls. That is 192 with four leaders, and 576 with twelve.
- `Dealer` sends the runs' first chunks in batches, and `SyncSource.cut` fills a reply up to 4 MiB. These chunks have 1.9 MB, so **a call carries three**. All later calls carry one.
- A call has **15 s** at the partner: the client gives an attempt 30 s, and `Carrier` keeps half for its answer.
- `ChunkInbox.apply` books receipts only when all chunks of the call are written. So a call that runs out of time loses all three, and `Carriers` has them cut, sent, logged and stored again at once, up to eight times.

Through crashes the partner stores about 120 chunks a second. A call then waits for what is under way, divided by that rate:

| | Chunks under way, at most | Expected wait | Seen |
| --- | --- | --- | --- |
| Four leaders, first chunks | 576 | 5 s | 5 s, and nearly all calls succeed |
| Twelve leaders, first chunks | 1,728 | **14 s**, and more in a copyset that has just lost a node | A third of the sampled calls fail |
| Twelve leaders, later chunks | 576 | 5 s, or 3 after the crashes | 2.4 to 3 s at the partner, and next to none fail |

That explains why the sync recovered near second 61, twelve seconds **before** the crashes ended: the first chunks were through.
The memory agrees too. A chunk draws about 23 MB, so 25 GB are 1,100 chunks, twice what four queues could hold.

`Window` should have prevented this, and has three weaknesses. It counts calls, whatever they carry. It takes a call as prompt within twice the usual time, and learns that time from calls among up to 24 of its own, although the other queues fill the same copyset.
And it never falls below a quarter of its limit, in each of twelve queues. Its widths were not recorded.

| Other suspects | Judgement |
| --- | --- |
| Worse machines | They lost 5 more cores of 96, and one took 6.5 s for each restart. That lowers the rate and so helps to cross the 15 s, but it sends no byte twice |
| Restarted nodes no longer warm up on a scratch cluster (481cf655e), and so lead while cold | Not excluded as a lesser cause. The rate from second 61 to 71 speaks against it |
| Promises by heartbeat, and other changes of replication | Not excluded. With one chunk a call, the rate and the bytes for a record are within a tenth of the earlier run's |
| The heap's budget | The fullest node held 4.3 of the 5.9 GB that it allows |

**The wrong guess** was that the earlier sync lacked calls, because half of the partner's cores were idle. With three times the calls it was no faster after the crashes either: each call took three times as long.
So something else limits the partner to about 700,000 records a second, and it has not been found. One machine lost 2.2 of its 8 cores then, and its replicas were up to 45 s behind.

## The fix

In this order. The first should end the collapse by itself, and the others keep a slower partner from it.

1. **One large chunk a call.** In `SyncSource.cut`, cut the first piece alone, and end the reply once its cargo has passed `CARGO_BYTES_AT_ONCE`. Small chunks still travel in batches, and `Dealer` already asks again for what a reply leaves out.
   Lowering `REPLY_BYTES` alone would cut two pieces and drop one. It costs batches of small runs one more round of reads, and touches exports and backups, so time the night's own sync too.
2. **A window that knows the deadline.** In `Window`, no call of over a third of the 15 s counts as prompt, whatever is usual. `Carriers.carry` takes a new turn for each try, so a failed one halves the window at once and waits its turn.
   The floor of `Threads.shareOf` holds only until a call has failed so. A distant partner whose single calls take over 5 s would stay at the least width, so judge by the time that the partner reports for the call.
3. **Keep finished work.** `ChunkInbox.apply` books the chunks that were written even if another fails, and a repeated call then skips them by `Arrival.has`. It refuses a call that has waited for over half its time at the gate, before writing anything.

Taking ce9341fd5 back is no fix. It restores 108 s only where the leaders happen to gather, and a partner with even leaders would meet the same collapse.

**None of this promises 100 s.** The earlier run had 30 million at second 75, and 730,000 a second after that gives 102 s before the tail and the publishing. The first 10 s carry under a million records in both runs, and must be won too.

## To reproduce it on one machine

Not yet run. No local test could have shown it: the sender allows three calls for each lane of the **source**, so a source of three nodes never fills a partner.

- **On real processes.** In a scratch build, raise `Carrier.CALLS_ADVISED_PER_LANE` to 64. Then run `scripts/time-night-sync DIR 0-7 8-31 2 --batch --forks 800 --partner-nodes 12 --heap 2400m`, with about 60 GB of disk.
  Twelve queues of 16 calls then hold 576 first chunks, and that partner [stores about 37 a second](../design/sync-through-crashes.md#through-crashes), which makes 15 s.
  Compare the bytes sent for a record with the 2,300 of the plain build. If they do not rise, this diagnosis is wrong.
- **As tests that should fail first.** In `CarrierTest`, a request for three pieces of 2 MB carries one chunk. Also there, a call of three chunks, of which one has a shard without a majority, leaves two receipts.
  In `WindowTest`, twelve windows share a server of fixed rate with a deadline of 15 s, on the test's clock, and under 5% of its work may be repeated.
- **In the next large run,** keep the source's samples to the end, and have the sync report its repeated calls.
