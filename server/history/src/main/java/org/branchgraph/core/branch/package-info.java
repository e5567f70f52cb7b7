/** Forking, deleting, tagging and protecting branches. */
@NullMarked
package org.branchgraph.core.branch;

import org.jspecify.annotations.NullMarked;
