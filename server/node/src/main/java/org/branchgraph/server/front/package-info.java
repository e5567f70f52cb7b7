/**
 * What clients and monitors connect to: gRPC on a node's first port, HTTP on its third. Network
 * threads only parse and hand over; each call lives on one lane.
 */
@NullMarked
package org.branchgraph.server.front;

import org.jspecify.annotations.NullMarked;
