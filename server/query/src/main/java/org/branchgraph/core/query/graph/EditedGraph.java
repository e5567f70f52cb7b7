package org.branchgraph.core.query.graph;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.branchgraph.api.Chunks;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.error.Position;
import org.branchgraph.core.query.error.QueryError;
import org.branchgraph.core.query.index.Criterion;
import org.branchgraph.core.query.value.Elements;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeBody;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.query.value.Relationship;
import org.branchgraph.core.transaction.plan.WritePlan;
import org.branchgraph.core.transaction.read.BatchReader;
import org.jspecify.annotations.Nullable;

/**
 * A graph with one query's writes over it. No listing of it may be under way during a write.
 *
 * <p>A pattern without types also meets chunks and their slots, which writes pass over.
 */
public final class EditedGraph implements Graph, Elements {
  private static final int CHANGE_BYTES = 400;
  private static final NodeValue ROOT = new NodeValue(Keys.ROOT);

  private final Graph stored;
  private final Meter meter;
  private final RandomGenerator random;
  private final Map<NodeValue, NodeChange> nodes = new LinkedHashMap<>();
  private final Map<Relationship, LinkChange> links = new LinkedHashMap<>();

  /** By id, the last node that was made in place of a deleted one. */
  private final Map<String, NodeValue> successors = new HashMap<>();

  /** The created links, at each of their ends. */
  private final SetMultimap<NodeValue, Relationship> newLinks = LinkedHashMultimap.create();

  /** The created and retyped nodes, which a scan of the stored ones may lack. */
  private final Set<NodeValue> newlyTyped = new LinkedHashSet<>();

  /** Of those, the stored ones. */
  private final Set<NodeValue> retyped = new LinkedHashSet<>();

  /** By prop, every value that the query has given it. Kept once it has been searched. */
  private final Map<String, PropHashTable> written = new HashMap<>();

  /** Created under an id of the user's, which no stored entity may have. */
  private final List<NodeValue> unverified = new ArrayList<>();

  public EditedGraph(Graph stored, Meter meter, RandomGenerator random) {
    this.stored = stored;
    this.meter = meter;
    this.random = random;
  }

  @Override
  public Iterator<NodeValue> scan(@Nullable String type, Span span) {
    Iterator<NodeValue> added =
        Iterators.filter(
            newlyTyped.iterator(),
            node -> hasType(node, type) && Spans.contains(span, Keys.header(node.id())));
    return shown(
        Iterators.concat(
            Iterators.filter(stored.scan(type, span), node -> !newlyTyped.contains(node)), added));
  }

  /** The nodes that now have the ids of these. */
  @Override
  public Iterator<NodeValue> existing(List<NodeValue> named) {
    return Graph.super.existing(Lists.transform(named, this::latest));
  }

  private NodeValue latest(NodeValue node) {
    return successors.getOrDefault(node.id(), node);
  }

  /** Those of the nodes that a scan would list. */
  public Iterator<NodeValue> scanAmong(@Nullable String type, List<NodeValue> some) {
    return shown(
        Iterators.filter(
            existing(some), node -> type == null || type.equals(existing(node).type())));
  }

  /** Without the query's writes. */
  public Graph stored() {
    return stored;
  }

  /** Whether the query has written nothing so far. */
  public boolean isUnchanged() {
    return nodes.isEmpty() && links.isEmpty();
  }

  @Override
  public Iterator<NodeValue> candidates(@Nullable String type, String prop, Object value) {
    Set<NodeValue> own = new LinkedHashSet<>(writtenTo(prop).get(value));
    meter.tick(own.size());
    own.addAll(retyped);
    Iterator<NodeValue> others =
        Iterators.filter(stored.candidates(type, prop, value), node -> !own.contains(node));
    return shown(Iterators.concat(others, own.iterator()));
  }

  @Override
  public @Nullable Iterator<NodeValue> indexed(List<Criterion> criteria, QueryMemory memory) {
    Iterator<NodeValue> named = stored.indexed(criteria, memory);
    if (named == null) {
      return null;
    }
    Set<NodeValue> own = new LinkedHashSet<>(retyped);
    criteria.forEach(criterion -> own.addAll(writtenFor(criterion)));
    meter.tick(own.size());
    Iterator<NodeValue> others = Iterators.filter(named, node -> !own.contains(node));
    return shown(Iterators.concat(others, own.iterator()));
  }

  /** At least the nodes that the query has made satisfy it. */
  private Collection<NodeValue> writtenFor(Criterion criterion) {
    if (criterion.relation() == Criterion.Relation.EQUAL) {
      return writtenTo(criterion.prop()).get(criterion.value());
    }
    meter.tick(nodes.size());
    return Maps.filterValues(nodes, change -> change.props.containsKey(criterion.prop())).keySet();
  }

  @Override
  public void fetchIndexed(String prop, List<Object> values) {
    stored.fetchIndexed(prop, values);
  }

  private PropHashTable writtenTo(String prop) {
    PropHashTable table = written.get(prop);
    if (table == null) {
      table = new PropHashTable(meter);
      for (Map.Entry<NodeValue, NodeChange> change : nodes.entrySet()) {
        meter.tick(1);
        table.add(change.getValue().props.getOrDefault(prop, NULL), change.getKey());
      }
      written.put(prop, table);
    }
    return table;
  }

  private boolean hasType(NodeValue node, @Nullable String type) {
    meter.tick(1);
    return type == null || type.equals(change(node).type);
  }

  private Iterator<NodeValue> shown(Iterator<NodeValue> found) {
    return Iterators.filter(
        found, node -> !isDeleted(node) && !(node.equals(ROOT) && isRootBare()));
  }

  /** Every branch has a root. Scans leave it out until it is used, so that a new graph is empty. */
  private boolean isRootBare() {
    return existing(ROOT).type().equals("Root")
        && existing(ROOT).props().isEmpty()
        && !links(new Side(ROOT, false, null, null)).hasNext()
        && !links(new Side(ROOT, true, null, null)).hasNext();
  }

  @Override
  public void fetchBodies(Collection<NodeValue> wanted) {
    stored.fetchBodies(nodes.isEmpty() ? wanted : wanted.stream().filter(this::isStored).toList());
  }

  @Override
  public @Nullable NodeBody body(NodeValue node) {
    NodeChange change = nodes.get(node);
    if (change == null) {
      return stored.body(node);
    }
    return change.exists ? change.over(change.created ? null : stored.body(node)) : null;
  }

  /** The body of a node that was found or created. */
  @Override
  public NodeBody existing(NodeValue node) {
    NodeBody body = body(node);
    if (body == null) {
      throw gone(node);
    }
    return body;
  }

  @Override
  public void fetchLinks(Collection<Side> sides) {
    stored.fetchLinks(
        nodes.isEmpty() ? sides : sides.stream().filter(side -> isStored(side.node())).toList());
  }

  @Override
  public Iterator<Relationship> links(Side side) {
    if (isUnchanged()) {
      return stored.links(side);
    }
    Set<Relationship> own = newLinks.get(side.node());
    if (side.otherEnd() != null && newLinks.get(side.otherEnd()).size() < own.size()) {
      own = newLinks.get(side.otherEnd());
    }
    Iterator<Relationship> old =
        isStored(side.node())
            ? Iterators.filter(stored.links(side), this::remainsStored)
            : Collections.emptyIterator();
    return Iterators.filter(
        Iterators.concat(old, own.iterator()),
        link -> {
          meter.tick(1);
          return side.holds(link) && !isDeleted(link) && !isDeleted(link.otherEnd(side.node()));
        });
  }

  /** Sorted by name. */
  @Override
  public Map<String, Object> props(Relationship link) {
    if (isDeleted(link)) {
      throw new QueryError("a relationship has been deleted by this query, and cannot be used");
    }
    LinkChange change = links.get(link);
    if (change == null || change.props == null) {
      return Props.ofLink(link.storedProps(), meter);
    }
    meter.allocate((long) Meter.ENTRY_BYTES * change.props.size());
    return new TreeMap<>(change.props);
  }

  public boolean isDeleted(NodeValue node) {
    NodeChange change = nodes.get(node);
    return change != null && !change.exists;
  }

  public boolean isDeleted(Relationship link) {
    LinkChange change = links.get(link);
    return change != null && change.created ? change.props == null : !remainsStored(link);
  }

  /** Whether the stored link of this name is still there. */
  private boolean remainsStored(Relationship link) {
    LinkChange change = links.get(link);
    return (change == null || !change.deletesStored)
        && !isDetached(link.source())
        && !isDetached(link.target());
  }

  private boolean isDetached(NodeValue node) {
    NodeChange change = nodes.get(node);
    return change != null && change.detachesStored;
  }

  private boolean isStored(NodeValue node) {
    NodeChange change = nodes.get(node);
    return change == null || !(change.created || change.deletesStored);
  }

  /** Call {@link #verifyIds} after a batch of these. */
  public NodeValue createNode(@Nullable String id, String type) {
    String name = id == null ? randomName() + randomName() : id;
    QueryError.checking(
        () -> {
          Limits.checkId(name);
          Limits.checkName("label", type);
        });
    NodeValue node = latest(new NodeValue(name));
    if (isDeleted(node)) {
      node = new NodeValue(name, node.life() + 1);
      successors.put(name, node);
    } else if (nodes.containsKey(node)) {
      throw taken(node);
    } else if (id != null) {
      unverified.add(node);
    }
    NodeChange change = change(node);
    change.created = true;
    change.exists = true;
    change.type = type;
    newlyTyped.add(node);
    return node;
  }

  private Relationship unspent(Relationship first) {
    Relationship link = first;
    while (links.containsKey(link) && isDeleted(link)) {
      meter.tick(1);
      link = link.successor();
    }
    return link;
  }

  /** Refuses the ids given to new nodes that stored entities have. */
  public void verifyIds() {
    for (List<NodeValue> batch : Lists.partition(unverified, BatchReader.SPANS_MAX)) {
      stored.fetchBodies(batch);
      for (NodeValue node : batch) {
        if (stored.body(node) != null) {
          throw taken(node);
        }
      }
    }
    unverified.clear();
  }

  public Relationship createLink(
      NodeValue source, String type, NodeValue target, @Nullable String key) {
    Relationship link =
        unspent(
            new Relationship(
                source, type, target, key == null ? randomKey() : key, ByteString.EMPTY));
    QueryError.checking(
        () -> {
          Limits.checkName("relationship type", type);
          Limits.checkName("key", link.key());
          Limits.checkEnds(source.id(), type, target.id(), link.key());
        });
    requireExisting(source);
    requireExisting(target);
    if (key != null && Iterators.contains(links(new Side(source, false, type, target)), link)) {
      throw new QueryError("the relationship " + link.elementId() + " exists already");
    }
    LinkChange change = change(link);
    change.created = true;
    change.keyed = key != null;
    change.props = new TreeMap<>();
    newLinks.put(source, link);
    newLinks.put(target, link);
    return link;
  }

  /** Null removes the prop. */
  public void set(NodeValue node, String name, Object value) {
    requireExisting(node);
    requireProp(name, value, Elements.ID);
    if (isChunk(node)) {
      return;
    }
    keep(name, value, change(node).props.put(name, value));
    PropHashTable table = written.get(name);
    if (table != null) {
      table.add(value, node);
    }
  }

  /** Null removes the prop. */
  public void set(Relationship link, String name, Object value) {
    requireProp(name, value, Elements.KEY);
    if (isStoredSlot(link)) {
      return;
    }
    LinkChange change = links.get(link);
    Map<String, Object> props = change == null || isDeleted(link) ? null : change.props;
    if (props == null) {
      props = props(link);
      if (value == NULL && !props.containsKey(name)) {
        // Writing the link again would take it from its tables.
        touch(link);
        return;
      }
      meter.memory().add(meter.weigh(props));
      change(link).props = props;
    }
    Object replaced = value == NULL ? props.remove(name) : props.put(name, value);
    keep(name, value, replaced);
    if (!change(link).created) {
      change(link).assigned.putIfAbsent(name, replaced != null);
    }
  }

  /** An edit that changes nothing is a write all the same, which keeps the collector away. */
  public void touch(NodeValue node) {
    if (!isChunk(node)) {
      change(node);
    }
  }

  public void touch(Relationship link) {
    List.of(link.source(), link.target()).forEach(this::touch);
  }

  public boolean isChunk(NodeValue node) {
    return Chunks.isChunk(node.id()) && isStored(node);
  }

  private boolean isStoredSlot(Relationship link) {
    return Chunks.fillsSlot(link.source().id(), link.type(), link.target().id(), link.key())
        && !links.containsKey(link);
  }

  private void requireProp(String name, Object value, String reserved) {
    if (name.equals(reserved)) {
      throw new QueryError("'" + reserved + "' cannot be changed");
    } else if (name.isEmpty()) {
      throw new QueryError("a prop's name cannot be empty");
    }
    QueryError.checking(() -> Limits.checkName("prop name", name));
    Props.requireStorable(name, value, meter);
  }

  private void keep(String name, Object value, @Nullable Object replaced) {
    meter
        .memory()
        .add(
            meter.weigh(value)
                + (replaced == null
                    ? Meter.ENTRY_BYTES + meter.weigh(name)
                    : -meter.weigh(replaced)));
  }

  /** The empty type stands for no label. */
  public void setType(NodeValue node, String type) {
    requireExisting(node);
    QueryError.checking(() -> Limits.checkName("label", type));
    if (isChunk(node)) {
      return;
    }
    NodeChange change = change(node);
    change.type = type;
    newlyTyped.add(node);
    if (!change.created) {
      retyped.add(node);
    }
  }

  public void delete(Relationship link) {
    if (!isDeleted(link) && !isStoredSlot(link)) {
      LinkChange change = change(link);
      change.deletesStored |= !change.created;
      change.props = null;
    }
  }

  /** Without {@code detach}, its links must be deleted too before the query ends. */
  public void delete(NodeValue node, boolean detach, Position at) {
    if (node.equals(ROOT)) {
      throw new QueryError(
          "the entity 'root' cannot be deleted; leave it out with WHERE elementId(n) <> 'root'");
    }
    NodeChange change = change(node);
    if (detach) {
      meter.tick(newLinks.get(node).size());
      newLinks.get(node).forEach(this::delete);
    }
    change.deletesStored |= !change.created;
    change.detachesStored |= detach && !change.created;
    change.exists = false;
    change.props.clear();
    change.at = at;
  }

  /**
   * The net effect of all writes, as edits of a transaction.
   *
   * @param checksReads whether its commit fails if what the query read has changed
   */
  public List<WritePlan.EditStep> edits(boolean checksReads) {
    requireNoDanglingLinks();
    return new NetEdits(this, meter, checksReads).of(nodes, links);
  }

  /**
   * That effect in figures.
   *
   * @param linksOf counts the stored links of some entities, or gives 0 to leave those out
   */
  public Map<String, Long> counts(ToLongFunction<Set<String>> linksOf) {
    NetCounts counts = new NetCounts(nodes.values(), links.values());
    Set<String> detached = new LinkedHashSet<>();
    nodes.keySet().stream().filter(this::isDetached).forEach(node -> detached.add(node.id()));
    long counted =
        Maps.filterValues(links, change -> change.deletesStored).keySet().stream()
            .filter(link -> isDetached(link.source()) || isDetached(link.target()))
            .count();
    counts.addDetached(linksOf.applyAsLong(detached) - counted);
    List<NodeValue> compared =
        List.copyOf(Maps.filterValues(nodes, NetCounts::dependsOnStored).keySet());
    for (Iterator<NodeValue> each = stored.existing(compared); each.hasNext(); ) {
      NodeValue node = each.next();
      long mark = meter.scratch().bytes();
      if (stored.body(node) instanceof NodeBody before) {
        counts.compare(before, change(node));
      }
      meter.scratch().shrinkTo(mark);
      meter.tick(1);
    }
    return counts.byName();
  }

  private void requireNoDanglingLinks() {
    List<NodeValue> deleted =
        List.copyOf(
            Maps.filterValues(nodes, change -> change.deletesStored || !change.exists).keySet());
    for (List<NodeValue> batch : Lists.partition(deleted, BatchReader.SPANS_MAX)) {
      stored.fetchLinks(batch.stream().flatMap(node -> sidesToCheck(node).stream()).toList());
      for (NodeValue node : batch) {
        boolean hasNew =
            !change(node).exists && !Iterables.all(newLinks.get(node), this::isDeleted);
        if (hasNew
            || sidesToCheck(node).stream()
                .anyMatch(side -> Iterators.any(stored.links(side), this::blocksDelete))) {
          throw change(node)
              .at
              .error(
                  "the node "
                      + QueryError.quote(node.id())
                      + " still has relationships; delete them too, or use DETACH DELETE");
        }
      }
    }
  }

  /** Slots go with their entity, as its content does. */
  private boolean blocksDelete(Relationship link) {
    return remainsStored(link) && !isStoredSlot(link);
  }

  private List<Side> sidesToCheck(NodeValue node) {
    return change(node).deletesStored && !change(node).detachesStored
        ? List.of(new Side(node, false, null, null), new Side(node, true, null, null))
        : List.of();
  }

  private NodeChange change(NodeValue node) {
    NodeChange change = nodes.get(node);
    if (change == null) {
      admitChange(node);
      change = new NodeChange();
      nodes.put(node, change);
    }
    return change;
  }

  private LinkChange change(Relationship link) {
    LinkChange change = links.get(link);
    if (change == null) {
      admitChange(link);
      change = new LinkChange();
      links.put(link, change);
    }
    return change;
  }

  private void admitChange(Object subject) {
    meter.memory().add(CHANGE_BYTES + meter.weigh(subject));
    QueryError.checking(() -> Limits.checkTransaction(nodes.size() + links.size(), 0));
  }

  private void requireExisting(NodeValue node) {
    if (isDeleted(node)) {
      throw gone(node);
    }
  }

  private static QueryError gone(NodeValue node) {
    return new QueryError(
        "the node " + QueryError.quote(node.id()) + " has been deleted, and cannot be used");
  }

  private static QueryError taken(NodeValue node) {
    return new QueryError("the entity " + QueryError.quote(node.id()) + " exists already");
  }

  /** The letter tells it from the hashes that imports once used for keys. */
  private String randomKey() {
    return "k" + randomName().substring(1);
  }

  private String randomName() {
    return HexFormat.of().toHexDigits(random.nextLong());
  }
}
