/**
 * Three-way merge, and the rebase, revert, cherry-pick and reset that are built on it.
 *
 * <p>Say a study is merged into {@code main}. {@code MergeBase} finds the latest snapshot that both
 * hold, which at first is the fork point. {@code Merge} reads the study's changes since then a page
 * at a time, and {@code ThreeWay} sets them against the target. What only the source has changed is
 * taken over, and what both have changed differently is a conflict. {@code SourcePin} keeps the
 * merged snapshot, as the base of the next merge.
 *
 * <p>Two rules shape the rest. Collection must not change a result, so all three {@code Sides} are
 * read as if it had never run. And a merge is one commit: a {@code SmallMerge} is a strong
 * transaction, while a {@code LargeMerge} writes its outcome to a hidden layer, from which {@code
 * Landing} takes it into the target under one stamp.
 *
 * <p>A merge runs in fibers of the lane that was called. A large one is also a job in the catalog,
 * and if its node dies, the {@code MergeJanitor} completes or undoes it.
 */
@NullMarked
package org.branchgraph.core.merge;

import org.jspecify.annotations.NullMarked;
