/**
 * The Java client. Start with {@link org.branchgraph.client.Database#connect}.
 *
 * <p>Calls whose names end in {@code Async} are pipelined: any number may be under way, and those
 * that are ready together travel in one message. Their futures complete on the client's I/O
 * threads, so a callback must not block.
 *
 * <p>From the wire up: a {@code Session} is one stream to one {@code Node}; {@code Nodes} chooses
 * among them; a {@code Conversation} is one transaction's requests, and moves it when that is safe;
 * {@code PendingCommit} learns the fate of a commit whose reply was lost.
 */
@NullMarked
package org.branchgraph.client;

import org.jspecify.annotations.NullMarked;
