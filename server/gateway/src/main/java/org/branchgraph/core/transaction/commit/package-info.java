/**
 * Sends a planned commit to its shards, so that it takes effect on all or on none even if this node
 * dies halfway.
 *
 * <p>{@code Committer} runs the protocol. One shard takes a commit in a single call. A link from
 * shard A to shard B takes two phases: each logs a <em>prepare</em>, which lists both. The commit
 * has happened once both prepares are durable, at the higher of their stamps. The decision that
 * {@code Committer} then sends only spreads that news, so the gateway stores nothing.
 *
 * <p>If the gateway dies, {@code shard.leader.PrepareRecovery} finishes the commit from the shards'
 * logs, by the rule in {@code shard.route.Outcomes}. {@code Resolver} applies the same rule for a
 * client that lost its answer. If a shard falls silent instead, {@code PrepareWithdrawals}
 * withdraws the other prepares to free their locks. See docs/design/transactions.md.
 *
 * <p>The rest of the package holds work back under overload: {@code StartQueue} before a
 * transaction begins, {@code ShardWindows} for each leader and {@code AddWindows} for each busy
 * entity. All of it runs on the transaction's lane.
 */
@NullMarked
package org.branchgraph.core.transaction.commit;

import org.jspecify.annotations.NullMarked;
