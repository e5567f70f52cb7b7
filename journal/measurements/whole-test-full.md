# The whole test on 1,000 nodes

## The question

[A tenth](whole-test-tenth.md) misses every limit on time and cost. Which of its costs stay the same for each node at ten times the size, which grow with the cluster, and does anything stop the run altogether?
Only 1,000 nodes on machines of their own can say: founding, the catalog's spread, a fork of 4,096 shards and a mark on all nodes have never run there beside a night. A rehearsal on 25 nodes checks the scripts first.
