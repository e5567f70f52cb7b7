/** The gRPC API: messages and service stubs. */
@NullMarked
package org.branchgraph.api;

import org.jspecify.annotations.NullMarked;
