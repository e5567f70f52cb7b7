/** A whole node, wired together on whatever host runs it: a process or a simulation. */
@NullMarked
package org.branchgraph.core.node;

import org.jspecify.annotations.NullMarked;
