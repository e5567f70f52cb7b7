/**
 * The table of public calls, which the gRPC server, the console and the simulation all serve from.
 */
@NullMarked
package org.branchgraph.core.api;

import org.jspecify.annotations.NullMarked;
