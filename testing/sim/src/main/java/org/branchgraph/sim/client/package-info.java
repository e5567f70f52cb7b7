/** A blocking client for scripts. It speaks the public messages, from the world's own lane. */
@NullMarked
package org.branchgraph.sim.client;

import org.jspecify.annotations.NullMarked;
