/**
 * What the core needs of a node's ordered key-value store. The module {@code storage} implements
 * it.
 *
 * <p>All replicas of a node share one thread-safe {@code Store}. A replica applies a log entry as
 * one {@code Batch}, and reads through a {@code Cursor}, which sees the store as it was when it was
 * opened. Writes are not synced: a crash loses the newest batches, whole and in order, and the logs
 * replay them.
 *
 * <p>{@code ByteCache} is the memory outside the heap in which readers keep what they derive from
 * the store.
 */
@NullMarked
package org.branchgraph.core.store;

import org.jspecify.annotations.NullMarked;
