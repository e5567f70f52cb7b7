# Which gates for releases before 0.4.1 could go

**Problem.** 25 places asked whether cluster version 2, which 0.4.1 brought, was in force. Most did so only because a node of 0.4.0 might be present, and that release no longer shares a cluster with this one.

Version 1 itself cannot go. Data of 0.4.0 has it after a full stop until `upgrade finish`, and so has a cluster of 0.4.1 that never finished its own upgrade.
At that version a node of 0.4.1 reads all that version 2 brought, since its gates are the writer's, and writes none of it.

**The rule.** A gate went if what it held back stands by itself, so that a reader takes its absence for "not known": an index's owner, a tag's other commit, a manifest's times, a bookmark of several branches. 19 were of that kind. These stay:

| Gate | Why |
| --- | --- |
| `ClusterVersion.marksRebirths`, `marksSince` | A missing mark is taken as proof. Beside nodes of 0.4.1 that write none, only some deletions would have one |
| Three on a shard's `Progress.version` | Replicas of both releases must apply an entry alike |
| `TornCommits` | It compares what those three record |

**Refusing 0.4.0.** It has the wire version and the folder format of 0.4.1, so no handshake tells them apart.

| Option | Verdict |
| --- | --- |
| Refuse cluster version 1 | Old data would not open |
| Go by the catalog's rows of nodes | After a full stop they all still name the old release |
| Shut the old node out | The transport shuts out certificates, which hosts share, and an old node cannot be told to stop |
| Ask the nodes whose rows name it, at a start and each second until version 2, and halt if one answers so | Chosen. A rolling upgrade from 0.4.0 stops at its first node, before that hosts a replica |

The cost: a forgotten machine that starts 0.4.0 before `upgrade finish` halts the new nodes, which name it, and it runs beside them until their next question.
A folder that this release has opened is not closed to 0.4.0, since 0.4.1 must still open it.

The clients still say that a node which hangs up at once may be older than 0.4.0, since nothing else names that cause.
A node still makes an index change for a caller that does not set `sends_index_changes`, as a program on the bare gRPC interface may.

**Test.** `FirstVersionTest`.
