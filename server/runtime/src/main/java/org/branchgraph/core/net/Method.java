package org.branchgraph.core.net;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** A kind of call between nodes. The hash of its name identifies it on the wire. */
public record Method<Q extends MessageLite, R extends MessageLite>(
    String name, Parser<Q> request, Parser<R> reply) {
  int id() {
    return name.hashCode();
  }
}
