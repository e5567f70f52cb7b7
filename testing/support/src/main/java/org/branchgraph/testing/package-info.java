/** What the tests of several modules share. */
@NullMarked
package org.branchgraph.testing;

import org.jspecify.annotations.NullMarked;
