# Gates that a stuck job cannot block

## The problem

Each lane bounded its long jobs with a few places, to save memory and its own time. Nearly all that a job does is a call to a shard, a partner or a repository, and any of these can stay unanswered for two to ten minutes. One merge from a lost shard stopped all merges of a lane for 119 s.

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Why not |
| --- | --- |
| Do the waiting before the gate | It cures the one case that was seen. A shard can be lost in the middle of a job |
| Give the place up at every remote call | A job has up to eight fibers, and the calls are in the router, the catalog, shards' leaders and the S3 client. Any that was missed would be the next bug, and the router is on the path of every commit |
| Take the place from a job whose fibers are idle | A stuck job is not idle: it retries every 100 ms. A slow one, such as a revert of 87 s, would still block |
| No gates, only the heap's budget | Replies and buffers are on no account, and nothing would protect the lane's time |
| A place lasts half a second if another job waits for it | Chosen. It needs no knowledge of why a job is slow |

## What keeps it bounded

Time alone would let a lane take on more work just when it is slow. So there are four limits.

- One subject never runs more jobs than the gate has places. A sync with 60 stuck calls costs four, and one healthy sync is as wide as before.
- A job without a place is charged for what it holds on no account, and only while nobody waits for memory. `JobGateTest` shows 100 stuck jobs stop at a quarter of a small heap.
- No place is taken away while the lane lags by over 30 ms, which is how overload is measured elsewhere.
- At most 64 jobs of a gate run without a place.

A gate that nobody waits at sets no timer. The night's commits and reads pass none.

## Rebases

A rebase used to queue for each of its merges, also the one that it makes with its branch frozen. A shorter wait would still be a wait with writers held. So the rebase as a whole takes one of four places first, and its merges take none.

## What it costs

Behind many stuck jobs of different subjects that have just arrived, a merge waits half a second for each. Large merges of one lane, which ran in turn, now overlap, so each takes longer and their spools are on the disks together. The effect on commits' latency was not measured.
