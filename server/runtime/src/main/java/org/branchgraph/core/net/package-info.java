/**
 * Calls between lanes, on this node or another. A node is named by its peer address.
 *
 * <p>Say a gateway reads from shard 7. Its lane's {@code Rpc} sends a {@code Method} to a node,
 * with 7 as the <em>slot</em>. That node's {@code Exchange} hands the frame to the lane that has
 * the slot, and the answer comes back to the calling lane.
 *
 * <p>A frame may be lost, but never arrives twice. So a call without an answer may or may not have
 * been served, and only its caller can know whether it is safe to repeat.
 */
@NullMarked
package org.branchgraph.core.net;

import org.jspecify.annotations.NullMarked;
