/** Clients that use a cluster through the public API, and record what happens. */
@NullMarked
package org.branchgraph.torture.work;

import org.jspecify.annotations.NullMarked;
