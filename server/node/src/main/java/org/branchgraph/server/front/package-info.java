/**
 * What clients and monitors connect to: sessions and gRPC on a node's first port, HTTP on its
 * third.
 *
 * <p>Most packets from a client carry one small request, for which HTTP/2 and a pipeline of
 * handlers cost more than the kernel does. So the project's clients carry their transactions as
 * plain frames (docs/reference/sessions.md), and gRPC serves the rare calls and other languages.
 *
 * <pre>
 * first lane    thread for handshakes            the session's lane
 * Reception --> Newcomer --> Opening ----------> SessionSocket --+
 *                   |        TLS, first frame                    +--> ClientSession --> Frontend
 *                   +--> gRPC, on any lane ----> SessionCall ----+
 * </pre>
 *
 * <p>A socket has one owner at a time, and only that owner's thread touches it. Each session and
 * each call lives on one lane. All draw on the heap's budget, both for what is arriving and for
 * replies that their client has not taken.
 */
@NullMarked
package org.branchgraph.server.front;

import org.jspecify.annotations.NullMarked;
