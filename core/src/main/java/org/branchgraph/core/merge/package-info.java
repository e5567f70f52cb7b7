/**
 * Three-way merge. The source's changes since the base are found by {@code compare}, set against
 * the target inside one strong transaction, and committed with a record of how far the merge went.
 */
@NullMarked
package org.branchgraph.core.merge;

import org.jspecify.annotations.NullMarked;
