/**
 * Turns a transaction's edits into the records that it writes and the checks that its shards'
 * leaders must make.
 *
 * <p>Say a client links {@code a} to {@code b}. {@code WritePlan} makes a record for the link at
 * each end, and {@code Checks} asks the leaders to verify that both entities exist. The branch's
 * own layer is not read, so the edit adds no read that could conflict.
 *
 * <p>Most edits are blind in that way ({@code BlindEdits}). A delete or a put depends on what is
 * stored, and reads that from a {@code RecordSource}. Conditions and adds are left to the leaders
 * where possible ({@code PropOperations}).
 *
 * <p>A plan belongs to one transaction and its lane. {@code RequestBudget} holds it to the
 * request's memory and time.
 */
@NullMarked
package org.branchgraph.core.transaction.plan;

import org.jspecify.annotations.NullMarked;
