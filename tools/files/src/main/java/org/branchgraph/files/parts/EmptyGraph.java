package org.branchgraph.files.parts;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.branchgraph.files.Graph;
import org.jspecify.annotations.Nullable;

/** A branch as an import in parts finds it. */
record EmptyGraph(Entity root) implements Graph {
  @Override
  public Map<String, Entity> entities(List<String> ids) {
    return ids.contains(ROOT) ? Map.of(ROOT, root) : Map.of();
  }

  @Override
  public void linksFrom(List<String> ids, Consumer<Link> links) {}

  @Override
  public void linksTo(List<String> ids, Consumer<Link> links) {}

  @Override
  public void scan(@Nullable String type, Predicate<Entity> goOn) {
    if (type == null || type.equals(root.type())) {
      var _ = goOn.test(root);
    }
  }
}
