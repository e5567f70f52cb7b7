package org.branchgraph.client;

import com.google.protobuf.ByteString;
import java.util.Map;

/**
 * An entity as it was read.
 *
 * @param props see {@link Values} for their types
 * @param content empty unless it was asked for. A file of over 1 MiB has a short note in its place:
 *     read that with {@link Transaction#readContent} or {@link Branch#openFile}
 * @param kept whether it is a root of its own: see {@link Transaction#keep}
 */
public record Entity(
    String id, String type, Map<String, Object> props, ByteString content, boolean kept) {
  /** One that is not kept. */
  public Entity(String id, String type, Map<String, Object> props, ByteString content) {
    this(id, type, props, content, false);
  }

  public static Entity of(org.branchgraph.api.Entity entity) {
    return new Entity(
        entity.getId(),
        entity.getType(),
        Values.decode(entity.getPropsList()),
        entity.getContent(),
        entity.getKept());
  }
}
