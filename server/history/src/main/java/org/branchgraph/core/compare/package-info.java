/**
 * What differs between two views, and all that is built on that: diff, digest and check. {@link
 * org.branchgraph.core.compare.ViewDiff} is the one mechanism; sync and merge use it too.
 */
@NullMarked
package org.branchgraph.core.compare;

import org.jspecify.annotations.NullMarked;
