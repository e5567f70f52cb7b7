/**
 * A client's stream at the gateway: it admits requests, checks rights and limits, and hands each to
 * its open transaction.
 */
@NullMarked
package org.branchgraph.core.transaction.session;

import org.jspecify.annotations.NullMarked;
