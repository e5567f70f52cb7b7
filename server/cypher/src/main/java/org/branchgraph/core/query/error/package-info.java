/** What is wrong with a query, and where in its text. */
@NullMarked
package org.branchgraph.core.query.error;

import org.jspecify.annotations.NullMarked;
