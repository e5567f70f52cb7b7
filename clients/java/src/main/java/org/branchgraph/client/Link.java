package org.branchgraph.client;

import java.util.List;
import java.util.Map;

/**
 * A directed link. Parallel links differ in their key.
 *
 * @param origins the imported tables that list it; none once a program has linked it again
 */
public record Link(
    String source,
    String type,
    String target,
    String key,
    Map<String, Object> props,
    List<Origin> origins) {
  /**
   * A table that lists a link.
   *
   * @param row the id of the row's entity if that is neither end of the link, or else empty
   */
  public record Origin(String table, String row) {}

  public Link(String source, String type, String target, String key, Map<String, Object> props) {
    this(source, type, target, key, props, List.of());
  }

  public static Link of(org.branchgraph.api.Link link) {
    return new Link(
        link.getSource(),
        link.getType(),
        link.getTarget(),
        link.getKey(),
        Values.decode(link.getPropsList()),
        link.getOriginsList().stream()
            .map(each -> new Origin(each.getTable(), each.getRow()))
            .toList());
  }
}
