package org.branchgraph.core.query.value;

import com.google.protobuf.ByteString;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.branchgraph.api.Link;
import org.jspecify.annotations.Nullable;

/**
 * A link. Two are equal if they have the same name.
 *
 * @param storedProps encoded, and without the query's own changes
 */
public record Relationship(
    Node source, String type, Node target, String key, ByteString storedProps) {
  public Node otherEnd(Node end) {
    return end.equals(source) ? target : source;
  }

  /** The link without its props. */
  public Link.Builder name() {
    return Link.newBuilder()
        .setSource(source.id())
        .setType(type)
        .setTarget(target.id())
        .setKey(key);
  }

  /** Its four names as a JSON array, which no other link shares. */
  public String elementId() {
    return Stream.of(source.id(), type, target.id(), key)
        .map(name -> '"' + name.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .collect(Collectors.joining(",", "[", "]"));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Relationship link
        && key.equals(link.key)
        && source.equals(link.source)
        && target.equals(link.target)
        && type.equals(link.type);
  }

  @Override
  public int hashCode() {
    return ((source.hashCode() * 1_000_003 + target.hashCode()) * 31 + type.hashCode()) * 31
        + key.hashCode();
  }
}
