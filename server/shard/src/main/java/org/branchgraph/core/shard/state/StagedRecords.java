package org.branchgraph.core.shard.state;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.shard.Stage;
import org.branchgraph.core.shard.StoredValues;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.Store;

/**
 * The records of a committed stage that were not in their layer yet when this was made. Safe on
 * worker threads. Read it before the layer: whatever it has lost since is in the layer by then.
 */
public record StagedRecords(Store store, MetaKeys keys, Stage stage) {
  private static final int PAGE_RECORDS = 2000;
  private static final int PAGE_BYTES = 1 << 20;
  private static final Comparator<Version> AS_STORED =
      Comparator.comparing(Version::getKey, Spans.ORDER)
          .thenComparing(Comparator.comparingLong(Version::getStamp).reversed());

  /**
   * The span's first records, under the commit's stamp and without content.
   *
   * @param limit 0 for none
   * @param each is given every record, and says what the page is to have
   */
  public Page page(Span span, int limit, UnaryOperator<Version> each) {
    ByteString from = Comparators.max(span.getFrom(), stage.getDrainedTo(), Spans.ORDER);
    if (Spans.ORDER.compare(from, span.getTo()) >= 0) {
      return Pages.EMPTY;
    }
    byte[] first = keys.stagedRecord(stage.getId(), from);
    int offset = first.length - from.size();
    PageWriter page = new PageWriter();
    int most = limit > 0 ? Math.min(limit, PAGE_RECORDS) : PAGE_RECORDS;
    try (Cursor cursor = store.scan(keys.stagedRecords(stage.getId(), from, span.getTo()))) {
      for (; cursor.valid(); cursor.next()) {
        byte[] stored = cursor.key();
        ByteString key = ByteString.copyFrom(stored, offset, stored.length - offset);
        if (page.count() == most || page.bytes() >= PAGE_BYTES) {
          return page.build(key);
        }
        Version record = StoredValues.version(stage.getStamp(), cursor.value());
        page.add(each.apply(record.toBuilder().setKey(key).build()));
      }
    }
    return page.build();
  }

  Page nextPiece() {
    return page(Spans.all(), 0, this::withContent);
  }

  /** It stays without if the stage has none for it, or has been drained meanwhile. */
  public Version withContent(Version record) {
    byte[] content =
        Keys.part(record.getKey()) == Part.CONTENT
            ? store.get(Column.META, keys.stagedContent(stage.getId(), record.getKey()))
            : null;
    return content == null
        ? record
        : record.toBuilder().setContent(UnsafeByteOperations.unsafeWrap(content)).build();
  }

  /**
   * What the layer's page would be if it had the staged records, which cover at least as much.
   *
   * @param history whether it keeps all versions of a record, or only the newest
   */
  public static Page merge(Page staged, Page stored, boolean history) {
    List<Version> all = new ArrayList<>(Pages.versions(stored));
    ByteString resume = stored.getResume();
    Pages.versions(staged).stream()
        .filter(each -> resume.isEmpty() || Spans.ORDER.compare(each.getKey(), resume) < 0)
        .forEach(all::add);
    all.sort(AS_STORED);
    PageWriter merged = new PageWriter();
    Version last = Version.getDefaultInstance();
    for (Version version : all) {
      if (!version.getKey().equals(last.getKey())
          || (history && version.getStamp() != last.getStamp())) {
        merged.add(version);
      }
      last = version;
    }
    return merged.build(resume.isEmpty() ? staged.getResume() : resume);
  }
}
