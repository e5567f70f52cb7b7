/** Tokens, and who they stand for. */
@NullMarked
package org.branchgraph.core.access;

import org.jspecify.annotations.NullMarked;
