# Batching by the latency budget

> Replaced. Clients now say whether they wait, and the trial is gone: see [pace.md](pace.md).

## The problem

A log entry costs far more than a command in it. A lane that gets commits at a fixed rate can gather them for a few
milliseconds at no cost in throughput. But clients that wait for each commit send less when they wait longer, and a lane
cannot see which kind it serves.

## Options

| Option | Verdict |
| --- | --- |
| Linger when many commands are under way | Sixteen waiting clients and a fixed rate can have the same count, so any threshold is wrong for one of them |
| Propose when arrivals pause | At a few thousand random arrivals a second there is nearly always a pause, so little is gathered |
| Let the client say which kind it is | A client cannot know: its caller may wait for each future. It would also be a setting |
| Try both, and keep the beat unless it costs commands | Chosen |

The trial is at the same moment on all nodes, by the cluster's clock. A waiting client uses several lanes, so a lane that
tried alone would see little change while the others still slowed the client.

The beat is 4 ms, and a node's lanes share its phase, so that their entries share syncs too.

## What it costs

At 342 commits a second for each of 18 nodes, the median weak edit takes 4.8 to 5.0 ms, against an aim of 4. Waiting clients are
slowed for 0.1 s in every 2.4 s, by the trial. Sixteen of them get only 0.64 of release 0.1.0's rate, at a lower cost for each commit.
Whether the beat or the packing causes that is not known. The beat's own share of the night's gain was not measured apart from packing.
