/**
 * Frames between nodes, over mutual TLS.
 *
 * <p>Two nodes have a connection for each kind of {@link org.branchgraph.transport.Traffic} that
 * each lane uses, opened by whichever sends first. Inside TLS a frame is a four-byte length and
 * that many bytes. The first frame from the dialling side is a {@code Hello}.
 */
@NullMarked
package org.branchgraph.transport;

import org.jspecify.annotations.NullMarked;
