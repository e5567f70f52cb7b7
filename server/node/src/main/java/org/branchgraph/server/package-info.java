/** The node process: threads, wiring and the gRPC front end. */
@NullMarked
package org.branchgraph.server;

import org.jspecify.annotations.NullMarked;
