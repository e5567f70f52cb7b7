package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.util.Map;

/**
 * An entity as it was read.
 *
 * @param props see {@link Values} for their types
 * @param content empty unless it was asked for
 */
public record Entity(String id, String type, Map<String, Object> props, ByteString content) {
  public static Entity of(org.branchgraph.api.Entity entity) {
    return new Entity(
        entity.getId(),
        entity.getType(),
        Values.decode(entity.getPropsList()),
        entity.getContent());
  }
}
