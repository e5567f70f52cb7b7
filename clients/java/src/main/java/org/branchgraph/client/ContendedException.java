package org.branchgraph.client;

/** Others took all turns at a busy entity while the transaction waited for one. */
final class ContendedException extends UnavailableException {
  ContendedException(String message) {
    super(message);
  }
}
