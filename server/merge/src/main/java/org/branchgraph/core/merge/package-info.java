/**
 * Three-way merge. The source's changes since the base are found by {@code compare} and set against
 * the target a page at a time. A small result is committed in one strong transaction. A large one
 * goes to a hidden layer, and from there into the target in pieces that share one stamp.
 */
@NullMarked
package org.branchgraph.core.merge;

import org.jspecify.annotations.NullMarked;
