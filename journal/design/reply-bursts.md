# A packed leader's replies, and what else its lane pays for

> Reads are no longer held: see [short-waits.md](short-waits.md).

## The problem

`packed.json` with 36 forks and 2,800 commits a second cost 277 µs a commit on four cores of a busy virtual machine. A skeleton that does only the necessary work cost 80 there, some minutes later.
In a profile, sending replies took a quarter of the leader's lane. Half of that was the kernel waking the client's thread.

## What was built

| Change | Why |
| --- | --- |
| `ReplyBursts`: a pipelined read that ends its transaction is answered with the lane's next commits | It shares a packet, and clients are woken together |
| `RequestParser` parses the usual requests by hand, and leaves all else to the generated parser | That makes a builder and a virtual call for each message, all of them cold |
| A read asks the layer's filter once for all sides, and a check asks it before building a span | Each look-up is several dependent loads from memory |
| A follower drops a layer's rows once following writes has cost more than loading them did | One read there had made it keep them exact for good |
| The recent past is kept in arrays | Its trees took 3.5 of the 85 µs of a hot fork's lane |
| A small commit whose leader is on its lane skips the split, the windows and the booking | They have nothing to decide for it |

The first two were switched every 2 s in the same warm processes, on a quiet machine of 32 EPYC cores, with four clusters side by side and TLS on. Each figure is the median of seven turns of one run, which was ended before its checks.
They are µs a commit on the data lanes and sync threads of all three nodes, and in brackets on the leader's lane. All forks shared one lane.

| | 36 forks, 2,800 a second | 80 forks, 5,600 | The same, `blocking` | One fork and client, 12,000 |
| --- | --- | --- | --- | --- |
| Before, with a tick of 2 ms and a beat of 6 | 180 (130) | 137 (107) | 134 (105) | 78 (60) |
| The parser | 173 (125) | 136 (103) | 126 (98) | 77 (55) |
| And reads wait if their session awaits another answer | 176 (123) | 139 (104) | 129 (101) | 80 (58) |
| Or they wait if their lane awaits a commit | 168 (119) | 128 (98) | 118 (92) | 80 (58) |
| That, with a tick of 3 ms | 159 (113) | 131 (99) | 120 (91) | 78 (56) |
| That, with a tick of 4 ms and a beat of 8 | 146 (106) | 116 (90) | 111 (87) | 74 (56) |

Either way of waiting saved a tenth of all TCP segments, but only the second saved time. Twice the forks on a lane gain 24%, more than all the changes together.

The bursts cost the median pipelined read 3 ms: 5.5 in place of 2.5, with the beat's step to 8 ms. Two kinds of read therefore no longer wait, and the `blocking` column's gain from waiting is given up.
A thread that blocks would spend a beat on each read, so clients say whether they are `pipelined`. And a read that has already taken half a beat, as after a miss, is answered at once.

The other changes were not switched. Profiles before and after, on the busy machine, also differ by the longer beat:

| µs a commit, 2,800 a second, profiled | Before | After |
| --- | --- | --- |
| Sending replies | 50 | 33 |
| Reading sockets, with TLS | 23 | 24 |
| Parsing and the session | 12 | 10 |
| Commits and reads | 56 | 54 |
| Applying, on the leader | 13 | 11 |
| Raft and the loop | 21 | 20 |
| The leader's other threads | 37 | 30 |
| Both followers; of that, applying on one | 103; 7.2 | 79; 3.6 |
| **All** | **315** | **261** |
| KB allocated | 32 | 29 |

## Wrong guesses

- I took the cost for that of cold caches at each wake-up. But a lane that woke every 6 ms, not every 2, saved only 5% in a noisy run. Most is paid for each request.
- The shortcuts for a small commit should have saved 3 µs. The profiles cannot tell them from noise.
- Bytes to disk seemed to have risen with the log of commits. Two runs of one build gave 2,287 and 3,662 for a commit, so runs of under a minute cannot show that. The journal's fields add up to about 60 bytes a commit on each replica.

## Not built

| Change | Estimate | Why not |
| --- | --- | --- |
| A flat way from a request's bytes to records, and from rows to the reply | 35 µs | It would state every rule a second time. A way that [shares them](direct-path.md) gains little |
| Touching the caches' slots for all of a turn's requests first | 5 µs | It needs reads without the stripes' locks, and each id hashed twice |
| Huge pages for the inherited cache | 2 µs | Not reached. Its hits cost about twice the row cache's |
| Clients hold pipelined requests until a reply comes | A third of the packets | About 3 ms more for every operation, and nothing for callers that block |

## A run beside the skeleton and PostgreSQL

Three runs of 8ac53de3 met an overbooked host: their processors waited for 1,100 to 2,200 s in 205 s. Three clusters ran at once, and the skeleton and PostgreSQL after them, so the ratios mean little. All checks passed.

| | Branchgraph | Beside it |
| --- | --- | --- |
| `packed.json`, µs a commit; all three nodes were equally busy, and every run missed the limits | 304; 318; 310 | The skeleton: 57 to 65 |
| The same with `blocking` | 304; 298; 301 | |
| `mix.json`, 128 clients, commits a second | 2,450; 3,367; 9,820 | PostgreSQL, after the third: 12,325 |
| 16 clients | 3,217; 1,819; 2,308 | 4,552 |
| One client | 299; 431; 195 | |

To look for a regression, that build and one from before these changes then ran side by side on four busy cores, with 128 clients each. They cost 397 and 405 µs a commit. On a quiet machine, [waiting clients were no slower than in 0.3.2](../measurements/cost-elsewhere.md).
