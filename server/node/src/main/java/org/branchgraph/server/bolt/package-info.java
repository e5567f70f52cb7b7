/**
 * Serves Cypher over Bolt 5, the protocol of Neo4j's drivers.
 *
 * <p>This is only a translator. A connection is one ordinary session on a lane, so rights, limits
 * and isolation are those of every other client. From the socket inward: {@code Wire} frames
 * messages, {@code Unpacker} and {@code Packer} encode their values, {@code Dialogue} is Bolt's
 * state machine, and {@code BoltTransaction} does what our own clients do, such as resolving a
 * commit.
 *
 * <p>Each connection has two virtual threads. One answers requests in turn, and blocks. The other
 * reads ahead, so that a query ends when its client resets or leaves.
 */
@NullMarked
package org.branchgraph.server.bolt;

import org.jspecify.annotations.NullMarked;
