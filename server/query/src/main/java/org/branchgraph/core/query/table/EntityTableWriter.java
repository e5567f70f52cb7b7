package org.branchgraph.core.query.table;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.FrameWriter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PackedHeader;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.query.plan.Degree;
import org.branchgraph.core.query.syntax.Direction;
import org.jspecify.annotations.Nullable;

/** Makes a table of records that come in the order of their keys. One thread uses it at a time. */
public final class EntityTableWriter {
  private final List<String> props;
  private final IntArrayList hashes = new IntArrayList();
  private final Texts ids = new Texts();
  private final ColumnWriter types = new ColumnWriter();
  private final List<ColumnWriter> columns;
  private final BitSet flagged = new BitSet();

  /** Of the last entity, whose records may go on in the next page. */
  private @Nullable ByteString header;

  private final ByteString[] values;
  private final List<LinkCounter> counters = new ArrayList<>();

  /** Counts the last entity's links for one column. */
  private static final class LinkCounter {
    final int column;
    final Direction direction;
    final List<ByteString> types;
    long count;

    LinkCounter(int column, Degree degree) {
      this.column = column;
      direction = degree.direction();
      types = degree.types().stream().map(ByteString::copyFromUtf8).toList();
    }

    /** Both ways, a self-loop counts once. */
    void add(PageCursor link) {
      boolean fits =
          switch (direction) {
            case OUT -> link.part() == Part.OUT;
            case IN -> link.part() == Part.IN;
            case BOTH ->
                link.part() == Part.OUT || !link.farEnd().equals(EntityTable.idIn(link.key()));
          };
      if (fits && (types.isEmpty() || types.contains(FrameWriter.linkType(link)))) {
        count++;
      }
    }
  }

  public EntityTableWriter(Collection<String> props) {
    this.props = List.copyOf(props);
    columns = Stream.generate(ColumnWriter::new).limit(props.size()).toList();
    values = new ByteString[props.size()];
    for (String prop : Iterables.filter(props, Degree::isProp)) {
      counters.add(new LinkCounter(this.props.indexOf(prop), Degree.ofProp(prop)));
    }
  }

  /** A writer of these props needs an entity's records up to this part. */
  public static Part lastPartFor(Set<String> props) {
    return props.stream()
        .filter(Degree::isProp)
        .map(prop -> Degree.ofProp(prop).direction() == Direction.OUT ? Part.OUT : Part.IN)
        .reduce(Part.CONDEMNED, Comparators::max);
  }

  /** Tells the records that matter to a writer of these props. */
  public static Predicate<PageCursor> recordsFor(Set<String> props) {
    Part last = lastPartFor(props);
    return record ->
        switch (record.part()) {
          case HEADER, CONDEMNED -> true;
          case PROP -> props.contains(Keys.rest(record.key()).getFirst());
          case OUT, IN -> record.part().compareTo(last) <= 0;
          default -> false;
        };
  }

  /** Leaves out the records that a writer of these props would pass over. */
  public static void copyWhatItReads(Page page, Set<String> props, PageWriter copy) {
    Predicate<PageCursor> matters = recordsFor(props);
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      if (record.isLive() && matters.test(record)) {
        copy.add(record);
      }
    }
  }

  /** It passes over tombstones. */
  public void add(Page page) {
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      Part part = record.part();
      if (!record.isLive()) {
        continue;
      } else if (part == Part.HEADER) {
        begin(record);
      } else if (part == Part.PROP && isOfLastEntity(record)) {
        set(Keys.rest(record.key()).getFirst(), record.value());
      } else if (part == Part.CONDEMNED && isOfLastEntity(record)) {
        flagged.set(size() - 1, record.value().equals(Condemned.FLAGGED));
      } else if (!counters.isEmpty()
          && (part == Part.OUT || part == Part.IN)
          && isOfLastEntity(record)) {
        for (LinkCounter counter : counters) {
          counter.add(record);
        }
      }
    }
  }

  private boolean isOfLastEntity(PageCursor record) {
    return header != null && Keys.sameEntity(header, record.key());
  }

  private void begin(PageCursor record) {
    endEntity();
    ByteString key = record.key();
    header = key;
    hashes.add((int) record.hash());
    ids.add(EntityTable.idIn(key));
    PackedHeader created = Records.packedHeader(record.value());
    types.add(Value.newBuilder().setText(created.getType()).build().toByteString());
    Arrays.fill(values, ByteString.EMPTY);
    created.getPropsList().forEach(prop -> set(prop.getName(), prop.getValue()));
  }

  private void set(String prop, ByteString value) {
    int column = props.indexOf(prop);
    if (column >= 0) {
      values[column] = value;
    }
  }

  private void endEntity() {
    for (LinkCounter counter : counters) {
      values[counter.column] = Value.newBuilder().setInteger(counter.count).build().toByteString();
      counter.count = 0;
    }
    for (int i = 0; header != null && i < values.length; i++) {
      columns.get(i).add(values[i]);
    }
    header = null;
  }

  public int size() {
    return hashes.size();
  }

  /** About what the table would take. */
  public long bytes() {
    return (long) Integer.BYTES * size()
        + ids.bytes()
        + types.bytes()
        + columns.stream().mapToLong(ColumnWriter::bytes).sum();
  }

  public EntityTable build() {
    endEntity();
    Map<String, PropColumn> built = new LinkedHashMap<>();
    for (int i = 0; i < props.size(); i++) {
      built.put(props.get(i), columns.get(i).build());
    }
    return new EntityTable(hashes.toIntArray(), ids.trimmed(), types.build(), built, flagged);
  }
}
