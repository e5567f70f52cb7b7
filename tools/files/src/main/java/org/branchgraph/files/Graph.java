package org.branchgraph.files;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.branchgraph.client.Entity;
import org.branchgraph.client.Link;
import org.jspecify.annotations.Nullable;

/** What an import reads of its branch. After a node's failure, it may hand a thing over twice. */
public interface Graph {
  String ROOT = "root";

  /** The type that root has in a new cluster. */
  String ROOT_TYPE = "Root";

  /** Those that exist, by id and without their content. */
  Map<String, Entity> entities(List<String> ids);

  void linksFrom(List<String> ids, Consumer<Link> links);

  void linksTo(List<String> ids, Consumer<Link> links);

  /** Hands over the entities of a type, or of all types, for as long as it is told to go on. */
  void scan(@Nullable String type, Predicate<Entity> goOn);

  /**
   * Hands over the ids of entities, each with those of these props that the branch has set itself.
   * Returns false if it is no fork, or cannot tell.
   */
  default boolean ownProps(List<String> props, BiConsumer<String, List<String>> entities) {
    return false;
  }
}
