/**
 * Starts and stops node processes on this machine. A cluster's folder holds:
 *
 * <pre>
 * cluster.json   how it was made
 * client.json    how to reach it
 * credentials/   certificates and the first token
 * node-0/ ...    each node's data, and nothing else, so that one can be lost or swapped
 * logs/          each node's log
 * run/           process ids and unpacked native libraries
 * </pre>
 *
 * <p>Nodes run the command line's {@code node} command, on the class path of the calling process.
 */
@NullMarked
package org.branchgraph.local;

import org.jspecify.annotations.NullMarked;
