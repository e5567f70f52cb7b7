# Bolt is a translator on the node

## The problem

Modelers' programs use Neo4j's drivers, and the only server library for Java that we found is under the GPL.

## Choices

| Choice | Why | Instead of |
| --- | --- | --- |
| A connection is an ordinary session | Rights, revocation, memory and isolation need no second implementation | Calling the query engine directly, which would save encoding each page twice |
| Blocking sockets on virtual threads | The state machine reads from top to bottom, and a slow client holds up only itself | Netty on the lanes, which would save hand-overs between threads |
| A second thread reads ahead | `RESET` and a closed socket must end a running query | |
| The node resolves a commit in doubt | Drivers cannot, and they repeat whatever is transient. What stays in doubt gets an error that they do not repeat | |
| A lone write commits before its rows are sent | The node can then repeat it after a conflict, which drivers do not | Committing at the last `PULL`, as Neo4j does |
| The server gives its own name | It is not Neo4j. The Java drivers refuse it for that | |

## Figures

The cluster is that of [the indexes](indexes.md#figures), at a load that rose to 135. Each cell has the medians in ms of two rounds, with Neo4j's Python driver 6.3 over TLS. Bolt's code was cold in the first.

| | `main`: own client | Bolt | Fork: own client | Bolt |
| --- | --- | --- | --- | --- |
| One code, strong | 3.6; 5.4 | 14; 11 | 3.0; 1.4 | 13; 7.7 |
| One code, weak | 3.6; 3.0 | 11; 8.2 | 2.1; 1.4 | 7.9; 5.6 |
| A million rows of two values, once | 8,700 | 21,000 | 9,200 | 22,000 |

The gap has not been profiled. Over Bolt each transaction looks up its branch's name, changes threads five times, and goes to any node and not to the fork's leader.

**Under faults.** Six threads ran `MERGE` by an indexed code and added 1, while each of the three nodes was killed and started in turn. 4,638 calls succeeded, and two ended in the driver's `IncompleteCommit`.
The sum was 4,640, and each of the 150 codes had one entity.

**Wrong guess:** *routing alone survives the loss of the first node.* Without a database's name, the Python driver asks only its first address for the default.
