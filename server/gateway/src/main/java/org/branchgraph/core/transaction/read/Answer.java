package org.branchgraph.core.transaction.read;

import com.google.protobuf.ByteString;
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
public record Answer(
    int field,
    ByteString message,
    boolean complete,
    @Nullable LinksVersion version,
    ByteString propsCursor) {
  public boolean addTo(ReplyDraft reply) {
    reply.setResult(
        field,
        propsCursor.isEmpty()
            ? message
            : message.concat(
                Entities.newBuilder().setPropsCursor(propsCursor).build().toByteString()));
    if (version != null) {
      reply.more().setLinksVersion(version);
    }
    return complete;
  }
}
