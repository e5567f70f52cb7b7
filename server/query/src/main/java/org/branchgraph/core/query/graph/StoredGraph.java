package org.branchgraph.core.query.graph;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Messages;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.index.Candidates;
import org.branchgraph.core.query.index.Criterion;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.query.value.NodeBody;
import org.branchgraph.core.query.value.NodeValue;
import org.branchgraph.core.query.value.QueryMemory;
import org.branchgraph.core.query.value.Relationship;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.transaction.read.BatchReader;
import org.jspecify.annotations.Nullable;

/** The graph as a transaction reads it. */
public final class StoredGraph implements Graph {
  /** What a read costs its lane, apart from its records. */
  private static final int TICKS_PER_READ = 200;

  private static final int TICKS_PER_RECORD = 8;

  private record Search(@Nullable String type, String prop) {}

  private final BatchReader reader;
  private final Candidates index;
  private final Meter meter;
  private final PageCache<NodeValue> bodies;
  private final PageCache<Side> firstLinks;
  private final Listings listings;
  private final Set<Search> searched = new HashSet<>();
  private final Map<Search, PropHashTable> tables = new HashMap<>();

  /** Most expressions ask one node for several props in a row. */
  private @Nullable NodeValue lastNode;

  private @Nullable NodeBody lastBody;

  public StoredGraph(BatchReader reader, Candidates index, Meter meter) {
    this.index = index;
    this.reader = reader;
    this.meter = meter;
    bodies = new PageCache<>(meter.memory().part());
    firstLinks = new PageCache<>(meter.memory().part());
    listings = new Listings(meter.memory().part());
  }

  @Override
  public Iterator<NodeValue> scan(@Nullable String type, Span span) {
    if (type != null && !Limits.fitsName(type)) {
      return Collections.emptyIterator();
    }
    BatchReader.Scan scan = reader.scan(type, span);
    return new AbstractIterator<>() {
      private Iterator<Page> entities = Collections.emptyIterator();

      @Override
      protected @Nullable NodeValue computeNext() {
        while (!entities.hasNext()) {
          if (scan.isDone()) {
            return endOfData();
          }
          entities = scan.next().iterator();
          meter.tick(Meter.TICKS_PER_TURN);
        }
        Page records = entities.next();
        NodeValue node = new NodeValue(Keys.entity(PageCursor.of(records).key()));
        bodies.put(node, records);
        meter.tick(TICKS_PER_RECORD);
        return node;
      }
    };
  }

  /** The first search scans. A second builds a table, so that a join scans twice in all. */
  @Override
  public Iterator<NodeValue> candidates(@Nullable String type, String prop, Object value) {
    Search search = new Search(type, prop);
    if (searched.add(search)) {
      return scan(type, Spans.all());
    }
    PropHashTable table = tables.get(search);
    if (table == null) {
      table = new PropHashTable(meter);
      for (Iterator<NodeValue> nodes = scan(type, Spans.all()); nodes.hasNext(); ) {
        NodeValue node = nodes.next();
        long mark = meter.scratch().bytes();
        table.add(Invariants.present(body(node), "a scanned entity").prop(prop), node);
        meter.scratch().shrinkTo(mark);
      }
      tables.put(search, table);
    }
    return table.get(value).iterator();
  }

  @Override
  public @Nullable Iterator<NodeValue> indexed(List<Criterion> criteria, QueryMemory memory) {
    List<String> ids = index.find(criteria, memory);
    return ids == null ? null : existing(Lists.transform(ids, NodeValue::new));
  }

  @Override
  public void fetchIndexed(String prop, List<Object> values) {
    fetchBodies(Lists.transform(index.fetch(prop, values), NodeValue::new));
  }

  @Override
  public void fetchBodies(Collection<NodeValue> nodes) {
    fetch(
        nodes.stream().filter(node -> isName(node.id())),
        bodies,
        missing -> reader.entities(Lists.transform(missing, NodeValue::id)));
  }

  @Override
  public @Nullable NodeBody body(NodeValue node) {
    if (!node.equals(lastNode)) {
      if (bodies.get(node) == null) {
        fetchBodies(List.of(node));
      }
      Page records = bodies.get(node);
      lastBody =
          records != null && Messages.exists(records) ? new StoredBody(records, meter) : null;
      lastNode = node;
    }
    return lastBody;
  }

  @Override
  public void fetchLinks(Collection<Side> sides) {
    for (boolean incoming : new boolean[] {false, true}) {
      fetch(
          sides.stream().filter(side -> side.incoming() == incoming && canHaveLinks(side)),
          firstLinks,
          missing -> reader.links(missing.stream().map(StoredGraph::span).toList(), incoming));
    }
  }

  /** Reads what the cache lacks. It stops before it would push out what it has just read. */
  private <K> void fetch(Stream<K> keys, PageCache<K> cache, Function<List<K>, List<Page>> read) {
    List<K> missing = keys.filter(key -> cache.get(key) == null).distinct().toList();
    long bytes = 0;
    for (int done = 0; done < missing.size() && bytes < PageCache.BYTES_MAX / 2; ) {
      meter.tick(TICKS_PER_READ);
      for (Page page :
          read.apply(
              missing.subList(done, Math.min(missing.size(), done + BatchReader.SPANS_MAX)))) {
        bytes += cache.put(missing.get(done++), page);
        meter.tick(TICKS_PER_RECORD);
      }
    }
  }

  @Override
  public Iterator<Relationship> links(Side side) {
    if (!canHaveLinks(side)) {
      return Collections.emptyIterator();
    } else if (firstLinks.get(side) == null) {
      fetchLinks(List.of(side));
    }
    Page first = Invariants.present(firstLinks.get(side), "the links just read");
    Iterator<Relationship> links =
        listings.of(
            span(side),
            first,
            rest -> {
              meter.tick(TICKS_PER_READ);
              return reader.links(List.of(rest), side.incoming()).getFirst();
            },
            record -> {
              meter.tick(TICKS_PER_RECORD);
              return link(side, record);
            });
    return Iterators.filter(links, side::holds);
  }

  private static Relationship link(Side side, PageCursor record) {
    List<String> names = Keys.rest(record.key());
    NodeValue far = new NodeValue(names.get(1));
    return new Relationship(
        side.incoming() ? far : side.node(),
        Objects.requireNonNullElse(side.type(), names.get(0)),
        side.incoming() ? side.node() : far,
        names.get(2),
        record.value().isEmpty()
            ? ByteString.EMPTY
            : ByteString.copyFrom(record.value().asReadOnlyByteBuffer()));
  }

  /** Links sort by type and then by their other end. */
  private static Span span(Side side) {
    String id = side.node().id();
    return side.type() == null || side.otherEnd() == null
        ? Spans.links(id, side.incoming(), side.type())
        : Spans.of(
            Keys.of(id, side.incoming() ? Part.IN : Part.OUT, side.type(), side.otherEnd().id()));
  }

  private static boolean canHaveLinks(Side side) {
    return side.type() == null || Limits.fitsName(side.type());
  }

  private static boolean isName(String id) {
    return !id.isEmpty() && id.length() <= Limits.NAME_BYTES_MAX && Limits.fitsName(id);
  }
}
