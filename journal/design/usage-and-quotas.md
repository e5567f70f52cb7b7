# Usage is counted where requests arrive

**Problem.** `status --top` knew only branches, so it blamed a flood on the branch's owner, and did not see readers at all. One user made 120,000 forks in 28 s.

## Usage

Each lane has a tab for each user, and a question goes to every lane of every node. Totals in the catalog would outlast restarts, but 600 nodes would write them all night, and they could not be read without a majority.

A fiber carries its payer's stopwatch, and hands it to the fibers that it starts and the work that it offloads. That costs two readings of the monotonic clock for each step. The thread's processor clock would be exact under contention, but takes a system call.
Shards' work for another node is not counted, since every call between nodes would have to name its user.

A cancelled transaction raises `Denied`. It was to be `Expired`, but the clients' `run` tries that three more times, so the hog would have come back.

## Quotas

- **Branches.** Counting a user's rows at each fork costs a walk of the catalog, and guarding that walk would put all forks in conflict. An exact counter would have to follow every way in which a branch goes. So a row holds an upper bound that only forks raise, and the walk happens when that reaches the limit.
- **Bytes.** One node measures every 10 s and lists who is over. A commit compares the catalog's version with the last that it saw, and finds that list empty.
- A deleted branch counts while its owner has a fork of it. Otherwise forking and deleting would hide any amount.

## Deleting in bulk

One change of the catalog deletes all. The first version then told the shards of all branches at once, and asked each replica about each: 3,000 took 0.37, 0.50 and 1.0 s on three nodes with four shared cores, but 20,000 ended in `OutcomeUnknown`.
Now 1,000 are told at a time, and each replica is asked once.
