/** The web console: static pages, and a bridge that answers their read-only calls in JSON. */
@NullMarked
package org.branchgraph.console;

import org.jspecify.annotations.NullMarked;
