package org.branchgraph.core.query.graph;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.query.index.Criterion;
import org.branchgraph.core.query.value.NodeBody;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.query.value.Relationship;
import org.jspecify.annotations.Nullable;

/**
 * A graph that is read in batches. A caller announces what it will ask for with a {@code fetch},
 * and then asks one thing at a time. A fetch only saves round trips: answers do not depend on it.
 */
public interface Graph {
  int NODES_PER_FETCH = 1024;

  /**
   * The links at one side of a node.
   *
   * @param type absent for all
   * @param otherEnd absent for all
   */
  record Side(
      NodeValue node, boolean incoming, @Nullable String type, @Nullable NodeValue otherEnd) {
    boolean holds(Relationship link) {
      return (type == null || type.equals(link.type()))
          && node.equals(incoming ? link.target() : link.source())
          && (otherEnd == null || otherEnd.equals(link.otherEnd(node)));
    }
  }

  /** The nodes of a type, or all, within a range of hashes. */
  Iterator<NodeValue> scan(@Nullable String type, Span span);

  /**
   * Each once, at least those nodes of {@link #scan} whose prop equals the value. The caller tests
   * their type and prop, so an index may answer with too many.
   */
  Iterator<NodeValue> candidates(@Nullable String type, String prop, Object value);

  /**
   * The same for those that satisfy all the criteria, whose props have indexes. Null if the indexes
   * cannot tell, or name too many.
   *
   * @param memory pays for what is needed until the listing ends
   */
  @Nullable Iterator<NodeValue> indexed(List<Criterion> criteria, QueryMemory memory);

  /** For {@link #indexed}, where the prop is to equal one of the values. */
  void fetchIndexed(String prop, List<Object> values);

  void fetchBodies(Collection<NodeValue> nodes);

  /** Absent if there is no such node. */
  @Nullable NodeBody body(NodeValue node);

  /** Those of the nodes that exist, read in batches. */
  default Iterator<NodeValue> existing(List<NodeValue> nodes) {
    return Iterators.concat(
        Iterators.transform(
            Lists.partition(nodes, NODES_PER_FETCH).iterator(),
            batch -> {
              fetchBodies(batch);
              return Iterators.filter(batch.iterator(), node -> body(node) != null);
            }));
  }

  void fetchLinks(Collection<Side> sides);

  Iterator<Relationship> links(Side side);
}
