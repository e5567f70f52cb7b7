/**
 * A client's stream at the gateway, which carries the requests of many transactions at once.
 *
 * <p>Say a frame arrives with a read for one transaction and the commit of another. {@code
 * RequestParser} decodes it, and {@code AdmissionControl} refuses what the lane has no room for,
 * before any work is done. {@code Session} gives each request a fiber, in which its {@code
 * ClientTransaction} checks rights and limits and does the work. Replies that are ready together
 * leave together.
 *
 * <p>A session knows no sockets, so it serves gRPC, the flat protocol and the simulation alike. It
 * belongs to one lane, with all of its transactions. {@code Referrals} tells its client where a
 * branch would be served better.
 */
@NullMarked
package org.branchgraph.core.transaction.session;

import org.jspecify.annotations.NullMarked;
