/**
 * Chooses the stamp at which a transaction reads. {@code SnapshotFactory} opens one of three kinds.
 *
 * <p>A {@code WeakSnapshot} takes a recent stamp that any nearby replica can serve. A {@code
 * StrongSnapshot} reads from leaders, holds every commit that was acknowledged before it began, and
 * keeps a {@code ReadSet} for the commit to check. A {@code FixedSnapshot} reads the past, or a
 * mirror.
 *
 * <p>A stamp may move, but only while all that was read still holds. Say a strong transaction has
 * read {@code a} at 100, and then meets a version of {@code b} at 120. If {@code a} is unchanged at
 * 120, the snapshot moves there. Likewise a weak one may drop back when no replica within reach has
 * its stamp.
 *
 * <p>A snapshot belongs to its transaction's lane.
 */
@NullMarked
package org.branchgraph.core.transaction.snapshot;

import org.jspecify.annotations.NullMarked;
