/** The gateway: it holds clients' open transactions, reads for them, and drives their commits. */
@NullMarked
package org.branchgraph.core.transaction;

import org.jspecify.annotations.NullMarked;
