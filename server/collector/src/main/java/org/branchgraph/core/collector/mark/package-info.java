/**
 * Finds the entities that no branch reaches, in one traversal for all branches.
 *
 * <p>The coordinator's {@link Mark} samples the graph's size, and gives each worker a range of
 * hashes. A worker's {@link MarkShare} loads that range of every layer from the shards' leaders
 * ({@link ScanService}), adds {@link SkipLinks}, and follows the links ({@link Trace}). A link to
 * another range goes to that worker, in a batch. Calls are served on the control lane, and anything
 * long runs on a worker thread, one piece at a time.
 *
 * <p>The answer comes from no one snapshot. A sweep checks its own branch again, so no mistake here
 * can take an entity from a branch that reaches it. But only the mark knows that another branch
 * does, so no worker may be asked about its marks before the trace has ended.
 */
@NullMarked
package org.branchgraph.core.collector.mark;

import org.jspecify.annotations.NullMarked;
