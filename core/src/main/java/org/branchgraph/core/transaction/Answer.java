package org.branchgraph.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import org.branchgraph.api.Reply;

/**
 * A read's result, already encoded.
 *
 * @param field its number in a {@link Reply}
 * @param complete whether the client has no need to ask for more
 */
record Answer(int field, ByteString message, boolean complete) {
  /** An unknown field is written as it is, and whoever parses the reply knows it. */
  boolean addTo(Reply.Builder reply) {
    UnknownFieldSet.Field bytes =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(message).build();
    reply.setUnknownFields(UnknownFieldSet.newBuilder().addField(field, bytes).build());
    return complete;
  }
}
