package org.branchgraph.core.query;

import com.google.common.collect.AbstractIterator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.PropScan;
import org.branchgraph.core.graph.FrameWriter;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.PackedHeader;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.query.syntax.GraphName;
import org.branchgraph.core.query.value.Meter;
import org.branchgraph.core.transaction.Transaction;
import org.jspecify.annotations.Nullable;

/** Finds the labels, link types and props that a query reads and that no snapshot has. */
final class MissingNames {
  private static final int PAGE_RECORDS = 4096;

  private final Set<GraphName> missing;

  MissingNames(Set<GraphName> names) {
    missing = new LinkedHashSet<>(names);
  }

  static Set<GraphName> of(PropScan scan) {
    Set<GraphName> names = new LinkedHashSet<>();
    if (scan.hasType()) {
      names.add(new GraphName(GraphName.Kind.LABEL, scan.getType()));
    }
    scan.getPropsList().forEach(prop -> names.add(new GraphName(GraphName.Kind.PROP, prop)));
    return names;
  }

  boolean isEmpty() {
    return missing.isEmpty();
  }

  /** Each step reads a page, until it has met all the names. */
  Iterator<Page> search(Transaction transaction, Meter meter) {
    transaction.holdStill();
    return new AbstractIterator<>() {
      private @Nullable Span rest = Spans.all();
      private final Set<String> inHeader = new LinkedHashSet<>();

      @Override
      protected @Nullable Page computeNext() {
        if (rest == null || missing.isEmpty()) {
          return endOfData();
        }
        Page page = transaction.read(List.of(narrowed(rest)), PAGE_RECORDS, false).getFirst();
        for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
          meter.tick(4);
          note(record, inHeader);
        }
        if (page.isLast()) {
          endEntity(inHeader);
        }
        rest = page.isLast() ? null : rest.startingAt(page.getResume());
        return Pages.EMPTY;
      }
    };
  }

  /** The shards leap to the entities of a type. */
  private Span narrowed(Span span) {
    GraphName first = missing.iterator().next();
    return missing.size() == 1 && first.kind() == GraphName.Kind.LABEL
        ? span.ofType(first.name())
        : span;
  }

  /**
   * @param inHeader the props that the present entity was created with, and may still have
   */
  private void note(PageCursor record, Set<String> inHeader) {
    switch (record.part()) {
      case HEADER -> {
        endEntity(inHeader);
        PackedHeader header = Records.packedHeader(record.value());
        found(GraphName.Kind.LABEL, header.getType());
        header.getPropsList().forEach(prop -> inHeader.add(prop.getName()));
      }
      case PROP -> {
        String name = Keys.rest(record.key()).getFirst();
        inHeader.remove(name);
        if (!record.value().isEmpty()) {
          found(GraphName.Kind.PROP, name);
        }
      }
      case OUT -> {
        found(GraphName.Kind.LINK_TYPE, FrameWriter.linkType(record).toStringUtf8());
        Records.packedLinkProps(record.value())
            .forEach(prop -> found(GraphName.Kind.PROP, prop.getName()));
      }
      default -> {}
    }
  }

  private void endEntity(Set<String> inHeader) {
    inHeader.forEach(name -> found(GraphName.Kind.PROP, name));
    inHeader.clear();
  }

  private void found(GraphName.Kind kind, String name) {
    missing.remove(new GraphName(kind, name));
  }

  /** A row for each. */
  List<Object[]> warnings() {
    return missing.stream().map(name -> new Object[] {warning(name)}).toList();
  }

  private static String warning(GraphName name) {
    String start =
        switch (name.kind()) {
          case LABEL -> "no entity has the label '";
          case LINK_TYPE -> "no link has the type '";
          case PROP -> "no entity or link has the prop '";
        };
    return start + name.name() + "'; check its spelling";
  }
}
