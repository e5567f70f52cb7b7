# Keeping a walk within few parts

## The problem

On 600 nodes the night's walks took 103 ms in the median and 733 at the p99, where 100 is wanted. An [image of links](image.md) is cut by ranges of ids, so with ids such as UUIDs every level of a walk cost a round trip.
The obvious cure for both is to number the entities depth-first. It cures the second, and does little for the first.

## How it was counted

A throwaway program ran the real `Scout`, parts, search and packer in one process, without a network, on 24 million entities in parts of the size that 600 nodes allow. A round is one wait for holders.
One graph is the night's basin. The other is a river of 5,000 rows, in which each reach drains to one of two in the next row, with UUIDs. Starts are uniform; in the river, walks that end within 500 entities are left out.
Each cell has the median and the p99 of 1,000 to 3,000 walks, or of 100 for the river cut by ids. No fork had edits.

## The order

| A walk | Rounds, cut by ids | Depth-first | Calls, cut by ids | Depth-first | Parts that had its lists |
| --- | --- | --- | --- | --- | --- |
| River: 1,000 towards the outlet | 977; 990 | **5; 12** | 977; 990 | 255; 612 | 46, and now 5; 10 |
| River: all the way there | 2,771; 4,824 | **7; 16** | 2,771; 4,824 | 307; 816 | 46, and now 5; 12 |
| River: 1,000 away from the outlet | 138; 196 | **3; 9** | 891; 935 | 103; 306 | 46, and now 3; 10 |
| River: up to 100,000 that way | 343; 3,035 | **5; 58** | 2,402; 67,022 | 205; 2,703 | 46, and now 6; 46 |
| The night's | 7; 10 | 6; 10 | 48; 64 | 75; 135 | 10, and now 5; 15 |

Most of the basin's links join random reaches, so no order keeps its walks together. There the new order saves one round, for half again as many calls and 15 holders in place of 10.
**So both cuts are kept, and the walks choose.** Every image is first cut by ids, and is reordered only when most rounds belong to deep walks that gain under four levels in each. No walk of the night does.

On ten real nodes that shared four busy cores, with 40,000 UUIDs in three parts, Python walked paths of 2,000 and compared each with the truth. One run each, as medians of periods of 5 s:

| ms | Before | After |
| --- | --- | --- |
| In a fork | 305 to 469 | 489 and 562 until the copy stood, 8 s after it began; then 22 to 24 |
| On `main` | 901 | 38 |

| Question | Choice | What else was weighed |
| --- | --- | --- |
| Which order? | Any unvisited entity, and then all that it leads to. Main stems are reached first, so a path only moves on to earlier parts | From the outlets, largest tributary first. That needs both directions and a size for each entity, and suits only trees. Parts by the nearest of random anchors need a round between all holders for each level |
| From what? | The image that is cut by ids. Its parts keep one bit for each list as the visited set | A table of all entities in the keeper would take 32 GB at full size |
| Where is an entity? | A holder says which far ends it has itself. For the others, and for the start, all parts are asked | A directory costs a round more, and the first image would have to stay. A part number with each link is not known yet when its list is written. It would take a second pass, and make about 55 calls of the first row's 255 |
| A lost part? | The image is built anew, cut by ids, and the walks earn the order again | Repair needs a record of what the part had |

A wrong order costs only time: lists are copied as they are, a missing one is read from the shards, and every part gets every mark.

**A wrong guess** was that the search could take 1,900 entities in each step from the start. Paths that were under way then spanned several parts, and the way to the outlet took 19 rounds, and 36 at the p99. Steps now begin with one entity and widen.

The copy took 6 to 7 µs for each entity, three quarters of it in the old parts, in 22,000 to 40,000 steps. Its table adds 10 bytes to each list. In the river it is 90 bytes an entity against 81.
It needs room for both images while it runs, and the keeper does no other work on that image meanwhile.

## The night's walks

| | Rounds | Calls | KiB of replies |
| --- | --- | --- | --- |
| Before: holders walk eight levels ahead, or as many as the walk has made, and share the budget evenly | 11; 21 | 78; 120 | 21 |
| The budget is shared by the entities asked for | 11; 16 | 77; 108 | 21 |
| And no limit on levels | 9; 13 | 64; 106 | 21 |
| **And three shares for each entity**, up to the whole budget for a holder | **7; 10** | **48; 64** | 27 |
| Five shares | 7; 10 | 45; 58 | 33 |

Holders look up about 30% more lists, for an estimated 3 µs a commit, and the 30 calls that are gone save about 4.

One walk in 50 is on `main`, so those alone decide the p99. They read every list from its shard, and used to read ahead all that the image had predicted. Over half of that was later crowded out of the limit of 1,000.
Now they stop at the first level that lacks a list. With 200 serving nodes, that takes a walk from 1,695 lists to 789, and from 619 calls to 460, in the same nine rounds.

Any removed link used to send its entity's list to the shards, for a round trip more at that level. The night often removes links that the fork itself has added, at the busiest entities. Now only a removal counts that the image's list could contain. Its gain was not counted.

## What holds the distance

None of this had run across machines when it was written. The walks' 103 ms were about 36 that a walk also takes on 60 nodes, where one holder has the whole image, and some 7 for each further round. By that, the median should fall to about 75 ms.

**The p99 of 100 ms is not in reach of any numbering.** With the whole image on one holder it was 165 ms, and on 600 nodes a single read had a p99 of 74.

| Untried | Estimate |
| --- | --- |
| Walks on `main` from the image, with holders that follow its commits | 460 calls to 200 nodes become none, so the p99 would be that of the forks' walks. Each walk needs a stamp that all shards have closed |
| Holders that pass the frontier on to each other | Seven round trips become eight single trips, and skip the gateway's ticks: about 25 ms, for up to five times the packets |
| Lists of about 8 bytes in place of 17, as arrays by number | Five parts, so a round less and half the calls. Only for dense ids |

## Tests

`DepthFirstImageTest` counts the round trips of a path of 650 random ids before and after, and again after a holder is lost. It compares walks with listings at other stamps, and under faults that begin during the copy or after it.
`DepthFirstOrderTest` repeats every call, and finds each list in exactly one part.
