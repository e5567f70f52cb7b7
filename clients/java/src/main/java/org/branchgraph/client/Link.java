package org.branchgraph.client;

import java.util.Map;

/** A directed link. Parallel links differ in their key. */
public record Link(
    String source, String type, String target, String key, Map<String, Object> props) {
  public static Link of(org.branchgraph.api.Link link) {
    return new Link(
        link.getSource(),
        link.getType(),
        link.getTarget(),
        link.getKey(),
        Values.decode(link.getPropsList()));
  }
}
