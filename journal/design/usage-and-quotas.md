# Usage is counted where requests arrive

**Problem.** `status --top` knew only branches, so it blamed a flood on the branch's owner, and did not see readers at all. One user made 120,000 forks in 28 s.

## Usage

Each lane has a tab for each user, and a question goes to every lane of every node. Totals in the catalog would outlast restarts, but 600 nodes would write them all night, and they could not be read without a majority.

A fiber carries its payer's stopwatch, and hands it to the fibers that it starts and the work that it offloads. That costs two readings of the monotonic clock for each step. The thread's processor clock would be exact under contention, but takes a system call.
A query's fragments name their user. Shards' other work is not counted, since every call between nodes would have to.
Over 10 s of one user's work on three nodes, the tabs had this share of the processes' time: digests 64%, aggregations 50%, frames 43%, and single reads 13%.
In a profile of the night on 60 nodes, 6 of 18,907 samples were in this package, without the clock's readings.

A cancelled transaction raises `Denied`. It was to be `Expired`, but the clients' `run` tries that three more times, so the hog would have come back.

## Quotas

- **Branches.** Counting a user's rows at each fork costs a walk of the catalog, and guarding that walk would put all forks in conflict. An exact counter would have to follow every way in which a branch goes. So a row holds an upper bound that only forks raise, and the walk happens when that reaches the limit.
- **Bytes.** One node measures every 10 s and lists who is over. A commit compares the catalog's version with the last that it saw, and finds that list empty.
- A deleted branch counts while its owner has a fork of it. Otherwise forking and deleting would hide any amount.

## Deleting in bulk

One change of the catalog deletes all. The first version then told the shards of all branches at once, and asked each replica about each: 3,000 took 0.37, 0.50 and 1.0 s on three nodes with four shared cores, but 20,000 ended in `OutcomeUnknown`.
Now 1,000 are told at a time, and each replica is asked once. In six runs 3,000 took 0.23 to 0.47 s. 20,000 took 6.2 and 6.9 s, and why that is more than in proportion is not known.
Every fork goes through the reminders of shards that may not have been told, so 1,000 forks right after those 20,000 took 11.3 s. The deletion now clears its own, and they took 2.6 s. Under a quota, 1,000 forks from 32 threads took 4.3 s. These are single runs.
