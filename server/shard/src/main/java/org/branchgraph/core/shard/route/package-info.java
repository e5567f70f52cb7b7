/**
 * How a caller reaches a shard: it finds the leader or a fresh enough replica, and learns the
 * outcome of a commit whose answer was lost.
 *
 * <p>Among hundreds of machines one is always slow, and every other node calls it. If each of them
 * answered a late reply with a retry, a hedge and a search for the leader, the slow machine would
 * get more work than it did when it was well, and would never catch up. So the rule here is that
 * <b>what a node is sent falls when it slows down</b>.
 *
 * <ul>
 *   <li>{@code Peer} judges one other node, and holds the budget for all that is sent to it.
 *   <li>{@code LeaderSearch} finds leaders, and {@code Leadership} remembers each until a call
 *       shows that it is wrong.
 *   <li>{@code ReplicaCalls} takes a read to the best replica that has room, and {@code Hedging}
 *       says when to ask a second.
 *   <li>{@code WaitingRoom} holds the calls that cannot be sent yet, and refuses the crowd that
 *       gathers for a shard that stays stuck.
 * </ul>
 *
 * <p>{@link org.branchgraph.core.shard.route.Router} is the way in. Each lane has its own, and they
 * share the node's {@link org.branchgraph.core.shard.route.Peers}, so that what one lane has
 * learned or spent holds for all.
 */
@NullMarked
package org.branchgraph.core.shard.route;

import org.jspecify.annotations.NullMarked;
