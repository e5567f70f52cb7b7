# Bugs: the Python and Java clients

| Entry | Bug |
| --- | --- |
| [arrow-schema-changes-values](arrow-schema-changes-values.md) | A cast to the user's Arrow schema changed values |
| [backlog-outlives-its-deadline](backlog-outlives-its-deadline.md) | Calls that waited in the Java client outlived their timeout |
| [bolt-after-a-suspension](bolt-after-a-suspension.md) | A connected Bolt driver read an old snapshot as fresh after its node was suspended |
| [bolt-batch-crowds-itself-out](bolt-batch-crowds-itself-out.md) | An idle node refused a Bolt batch of 2 MB |
| [bolt-bookmark-falls](bolt-bookmark-falls.md) | A strong Bolt read handed on an older bookmark |
| [bolt-bookmarks-of-two-branches](bolt-bookmarks-of-two-branches.md) | A Bolt query on one branch erased another's bookmark |
| [bolt-counters](bolt-counters.md) | Bolt's counters were not the query's net effect |
| [bolt-counts-absent-props](bolt-counts-absent-props.md) | Bolt's counters counted props that never existed |
| [bolt-cut-in-a-transaction](bolt-cut-in-a-transaction.md) | A Bolt transaction whose node was cut off was not repeated |
| [bolt-driver-is-stranded-too-soon](bolt-driver-is-stranded-too-soon.md) | A Bolt driver sometimes settled for an old snapshot |
| [bolt-expired-is-final](bolt-expired-is-final.md) | Drivers did not repeat a transaction whose snapshot had expired |
| [bolt-final-error-in-a-rebase](bolt-final-error-in-a-rebase.md) | A rebase gave Bolt's transactions a final `EntityNotFound` |
| [bolt-frozen-node](bolt-frozen-node.md) | A driver waited for ever at a frozen node |
| [bolt-large-query-after-sign-in](bolt-large-query-after-sign-in.md) | Bolt refused a query over 16 KiB after a change of user |
| [bolt-long-query](bolt-long-query.md) | Over Bolt a query was stopped after a minute |
| [bolt-orderly-stop](bolt-orderly-stop.md) | An orderly stop broke Bolt transactions off |
| [bolt-pool-at-once](bolt-pool-at-once.md) | A node dropped all but 256 connections that opened at once |
| [bolt-routes-without-a-majority](bolt-routes-without-a-majority.md) | Without a majority, weak reads by neo4j:// stopped |
| [bolt-stale-shard](bolt-stale-shard.md) | Over Bolt, a node that lacked only a shard's majority served an old snapshot |
| [bolt-stale-though-fresh-nodes-answer](bolt-stale-though-fresh-nodes-answer.md) | Weak reads over Bolt gave a cut-off node's old snapshot |
| [bolt-steady-reader](bolt-steady-reader.md) | Bolt ended a steady reader after a minute |
| [bolt-strong-work-ends-a-search](bolt-strong-work-ends-a-search.md) | A driver's strong work can end its search for a fresh snapshot |
| [bolt-table-lists-a-frozen-node](bolt-table-lists-a-frozen-node.md) | Routing tables went on listing a frozen node |
| [bolt-unread-results](bolt-unread-results.md) | A Bolt transaction failed at its 101st result of over 1,000 rows |
| [bolt-verify-authentication](bolt-verify-authentication.md) | `verify_authentication` raised with `neo4j://` and a good token |
| [bolt-writers-sent-beyond-a-cut](bolt-writers-sent-beyond-a-cut.md) | A strong write over Bolt could wait a minute in a split |
| [branch-of-another-cluster](branch-of-another-cluster.md) | A `Branch` of another cluster stood for one of this cluster's |
| [busy-interpreter](busy-interpreter.md) | A transaction expired while Python ran compiled code |
| [call-meets-a-redial](call-meets-a-redial.md) | A call that met another thread's redial threw a foreign exception |
| [call-sticks-to-frozen-node](call-sticks-to-frozen-node.md) | A call stayed at a frozen node for its whole timeout |
| [client-spends-the-callers-id](client-spends-the-callers-id.md) | A client made the caller's own request id useless |
| [commit-after-slow-reply](commit-after-slow-reply.md) | A commit after a slow reply was refused, and a late one outlasted its timeout |
| [ctrl-c-drops-edits](ctrl-c-drops-edits.md) | Ctrl-C dropped a transaction's edits, and the rest committed |
| [ctrl-c-hangs-exit](ctrl-c-hangs-exit.md) | Ctrl-C in `commit_async` hung the exit |
| [dead-node-hides-refusal](dead-node-hides-refusal.md) | A dead node's "connection refused" hid a live node's reason |
| [extreme-timeouts](extreme-timeouts.md) | Very long and very short timeouts failed |
| [file-read-with-the-wrong-size](file-read-with-the-wrong-size.md) | A large file was read as its note, or cut short, after its props were set |
| [fork-after-two-nodes-hang](fork-after-two-nodes-hang.md) | A fork's outcome was unknown after two nodes hung and restarted |
| [forked-child-hangs-on-transaction](forked-child-hangs-on-transaction.md) | A forked worker hung on its parent's open transaction |
| [forked-workers-share-an-offset](forked-workers-share-an-offset.md) | Forked workers read garbled pages of a large result |
| [frame-after-a-join](frame-after-a-join.md) | A joined frame turned integers among doubles into doubles |
| [frame-compared-with-the-past](frame-compared-with-the-past.md) | A frame's double was stored as an integer that the entity no longer had |
| [frame-judges-props-by-another-snapshot](frame-judges-props-by-another-snapshot.md) | A frame was refused for a prop that its own snapshot had |
| [frame-loses-branch-names](frame-loses-branch-names.md) | The frame of a query on many branches could lose their names |
| [frame-of-absent-prop](frame-of-absent-prop.md) | A frame refused a prop that only other rows had |
| [frame-of-links-written-back](frame-of-links-written-back.md) | A frame of links that was written back changed them |
| [frame-with-added-rows](frame-with-added-rows.md) | Adding rows of doubles to a frame turned its integers into doubles |
| [frame-with-one-double](frame-with-one-double.md) | One double in a column of integers turned them all into doubles |
| [gate-holds-a-sound-shard](gate-holds-a-sound-shard.md) | The shard gate held back calls for a sound shard |
| [handler-waits-for-a-first-call](handler-waits-for-a-first-call.md) | A signal handler that waited for another thread's first call hung |
| [idle-client-learns-no-nodes](idle-client-learns-no-nodes.md) | An idle client learned no new nodes once its node had restarted |
| [inherited-data-beyond-a-cut](inherited-data-beyond-a-cut.md) | A weak read waited for inherited data beyond a cut |
| [inspector-blocks-callback](inspector-blocks-callback.md) | Java's inspector stalled the client from a callback |
| [interrupt-leaks-connection](interrupt-leaks-connection.md) | Ctrl-C while a connection opened left it running |
| [interrupted-result-drops-a-page](interrupted-result-drops-a-page.md) | After Ctrl-C, a result could silently lack a page |
| [iterators-lose-their-database](iterators-lose-their-database.md) | `history` and `diff` lost their database |
| [java-listing-misses-edits-after-frame](java-listing-misses-edits-after-frame.md) | Java's lazy listings missed the transaction's own edits after a frame |
| [java-run-misses-wrapped-conflict](java-run-misses-wrapped-conflict.md) | Java's `run` did not retry a conflict that `join()` had wrapped |
| [java-unchecked-exceptions](java-unchecked-exceptions.md) | An unchecked exception in the Java client dropped edits, or hung a call |
| [javascript-driver-commits-twice](javascript-driver-commits-twice.md) | Neo4j's JavaScript driver can commit twice (open) |
| [joining-threads-hangs](joining-threads-hangs.md) | A program that joined all its threads hung after `commit_async` |
| [kept-reads-outlive-revival](kept-reads-outlive-revival.md) | What a client had kept showed lost commits after a revival |
| [large-read-beside-busy-thread](large-read-beside-busy-thread.md) | A large read under TLS crawled beside a thread that computes |
| [many-branches-read-in-a-callback](many-branches-read-in-a-callback.md) | Reading a query of many branches in a callback hung the Java client |
| [naive-pandas-timestamp](naive-pandas-timestamp.md) | A `pandas.Timestamp` without a zone raised `TypeError` |
| [new-client-waits-for-frozen-node](new-client-waits-for-frozen-node.md) | A new client got no weak read beside a frozen node |
| [open-file-expires](open-file-expires.md) | An open file could not be read once its stamp had passed retention |
| [outcome-from-a-worker](outcome-from-a-worker.md) | A worker's OutcomeUnknown could never be resolved |
| [pickled-branch-grows](pickled-branch-grows.md) | Handing N scenarios to workers cost N squared |
| [pickled-error-holds-the-token](pickled-error-holds-the-token.md) | A pickled `OutcomeUnknown` held the token |
| [pipelined-commits-refused-early](pipelined-commits-refused-early.md) | Pipelined commits were refused with most of their time left |
| [python-and-old-nodes](python-and-old-nodes.md) | Python reported a healthy cluster of 0.3.2 as down |
| [python-stops-renewing](python-stops-renewing.md) | Python stopped renewing after one failed call |
| [python-swallows-a-handlers-error](python-swallows-a-handlers-error.md) | Python swallowed a signal handler's OSError |
| [query-frame-written-back](query-frame-written-back.md) | A query's frame lost NaNs and integers when written back |
| [query-waits-at-a-cut-off-node](query-waits-at-a-cut-off-node.md) | A strong query waited out its timeout at a node that was cut off |
| [resolve-after-close](resolve-after-close.md) | `resolve()` could not answer once the database was closed |
| [run-async-repeats-on-the-io-thread](run-async-repeats-on-the-io-thread.md) | In runAsync, a query threw once the function was repeated |
| [run-counts-computing-as-waiting](run-counts-computing-as-waiting.md) | `run` did not retry a lost node after a long computation |
| [run-does-not-repeat-outrun-read](run-does-not-repeat-outrun-read.md) | `run` did not repeat a weak read that a sweep had outrun |
| [run-repeats-after-its-commit](run-repeats-after-its-commit.md) | `run` repeated a function that had committed |
| [set-frame-queues-behind-itself](set-frame-queues-behind-itself.md) | `set_frame` queued behind its own transaction |
| [slow-line-taken-for-lost-node](slow-line-taken-for-lost-node.md) | A slow line was taken for a lost node |
| [stamp-lost-after-the-end](stamp-lost-after-the-end.md) | A stamp could no longer be had after the end |
| [steady-read-needs-all-shards](steady-read-needs-all-shards.md) | A strong query needed shards that it did not read |
| [streams-learn-no-nodes](streams-learn-no-nodes.md) | A Java client with several streams did not outlive its config's nodes |
| [table-of-absent-prop](table-of-absent-prop.md) | `db.table` refused a prop that its own snapshot had |
| [table-written-back-retypes](table-written-back-retypes.md) | One branch's rows of a table, written back, changed a number's type |
| [tls-error-spreads](tls-error-spreads.md) | Under TLS, a dead node's error broke a Python program's other connections |
| [weak-query-in-a-split](weak-query-in-a-split.md) | A weak query used up its timeout in a split of five nodes |
| [wide-commits-close-a-sound-shards-gate](wide-commits-close-a-sound-shards-gate.md) | Commits that also needed a lost shard held up those of a sound one |
| [worker-loses-commits-after-thread](worker-loses-commits-after-thread.md) | A pool's worker lost commits if another thread had used the pipeline first |
| [worker-loses-its-sigterm](worker-loses-its-sigterm.md) | A Python worker could lose its SIGTERM |
| [worker-misses-senders-commit](worker-misses-senders-commit.md) | A worker that was given the `Database` missed the sender's commits |
| [write-frame-hides-unknown-pieces](write-frame-hides-unknown-pieces.md) | `write_frame` hid commits that landed later |
