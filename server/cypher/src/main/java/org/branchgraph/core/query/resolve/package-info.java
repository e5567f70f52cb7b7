/**
 * Decides which variable each name means, and gives every variable a name of its own. The checker,
 * the planner and the compiler can then compare names without regard to scopes.
 */
@NullMarked
package org.branchgraph.core.query.resolve;

import org.jspecify.annotations.NullMarked;
