/** The narrow interface to the consensus library. */
@NullMarked
package org.branchgraph.core.log;

import org.jspecify.annotations.NullMarked;
