package org.branchgraph.core.query.graph;

import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.query.index.Criterion;
import org.branchgraph.core.query.value.NodeBody;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.query.value.Relationship;
import org.jspecify.annotations.Nullable;

/** The graph of expressions that run apart from their transaction. No node ever reaches them. */
public class NoGraph implements Graph {
  @Override
  public Iterator<NodeValue> scan(@Nullable String type, Span span) {
    return Collections.emptyIterator();
  }

  @Override
  public Iterator<NodeValue> candidates(@Nullable String type, String prop, Object value) {
    return Collections.emptyIterator();
  }

  @Override
  public Iterator<NodeValue> indexed(List<Criterion> criteria, QueryMemory memory) {
    return Collections.emptyIterator();
  }

  @Override
  public void fetchIndexed(String prop, List<Object> values) {}

  @Override
  public void fetchBodies(Collection<NodeValue> nodes) {}

  @Override
  public @Nullable NodeBody body(NodeValue node) {
    return null;
  }

  @Override
  public void fetchLinks(Collection<Graph.Side> sides) {}

  @Override
  public Iterator<Relationship> links(Graph.Side side) {
    return Collections.emptyIterator();
  }
}
