/**
 * Tokens, and whom they stand for.
 *
 * <p>The catalog keeps only their hashes. Each lane's {@code Authenticator} checks a call against
 * the node's own copy, so that needs no message. But a copy may be old: say a token is revoked
 * while a node is cut off. {@code TokenCopy} decides whether that node may still believe its copy,
 * and the shards' leaders check each commit against their own {@code Revocations}.
 */
@NullMarked
package org.branchgraph.core.access;

import org.jspecify.annotations.NullMarked;
