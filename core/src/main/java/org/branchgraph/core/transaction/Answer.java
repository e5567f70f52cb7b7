package org.branchgraph.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import org.branchgraph.api.Entities;
import org.branchgraph.api.LinksVersion;
import org.branchgraph.api.Reply;
import org.jspecify.annotations.Nullable;

/**
 * A read's result, already encoded.
 *
 * @param field its number in a {@link Reply}
 * @param complete whether the client has no need to ask for more
 * @param version that of its links, if the client may keep them
 * @param propsCursor where its last entity's props go on, if they do; {@code complete} ignores it
 */
record Answer(
    int field,
    ByteString message,
    boolean complete,
    @Nullable LinksVersion version,
    ByteString propsCursor) {
  /** An unknown field is written as it is, and whoever parses the reply knows it. */
  boolean addTo(Reply.Builder reply) {
    ByteString whole =
        propsCursor.isEmpty()
            ? message
            : message.concat(
                Entities.newBuilder().setPropsCursor(propsCursor).build().toByteString());
    UnknownFieldSet.Field bytes =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(whole).build();
    reply.setUnknownFields(UnknownFieldSet.newBuilder().addField(field, bytes).build());
    if (version != null) {
      reply.setLinksVersion(version);
    }
    return complete;
  }
}
