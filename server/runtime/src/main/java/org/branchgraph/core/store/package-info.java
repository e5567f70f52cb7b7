/** The narrow interface to a node's ordered key-value store. */
@NullMarked
package org.branchgraph.core.store;

import org.jspecify.annotations.NullMarked;
