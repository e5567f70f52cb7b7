# A read sees the edits made before it

**Problem.** Each page of a read was a request of its own that took along the buffered edits. A pipelined read
of 9,000 entities showed later edits from its second page on, and failed if a commit had been queued. Lazy iterators
in both clients had the same fault: a loop that edited what it listed saw those edits or not, by their keys and the size of a page.

A pipelined read now holds the transaction's turn for all its pages. An iterator cannot, since it may never be finished.

| Option for iterators | Verdict |
| --- | --- |
| Say that later edits may show | The answer would depend on the size of a page. |
| Hold edits back while one is open | Other reads in the loop must see them. |
| Read the rest into memory before edits are sent | A look at a hub's first link would then fetch millions. |
| **Each page says how many edits it sees** | The node keeps every write of a preview with its edit's number. That is bounded by the transaction's limits, and costs only transactions that read after editing. |

None of the others was built. The first idea was to use the number for pipelined reads too, but a commit must wait
for them anyway, and a later edit's error should not fail an earlier read.
