package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** Cuts, joins and filters pages, and lays pages of the same span over one another. */
public final class Pages {
  public static final Page EMPTY = new Page(new byte[0], 0, 0, 0, ByteString.EMPTY);

  /** How often a record is in memory at once on its way to a client. */
  public static final int COPIES = 3;

  /** Text takes up to so many times its size once it is decoded. */
  public static final int TEXT_GROWTH = 2;

  /** Records take about so many times their size once their props and lists are decoded. */
  public static final int DECODED_GROWTH = 8;

  private Pages() {}

  /** The page of the records that are packed in these bytes, which it shares. */
  public static Page of(byte[] records, int from, int to, int count, ByteString resume) {
    return count == 0 && resume.isEmpty() ? EMPTY : new Page(records, from, to, count, resume);
  }

  /** For a span of which nothing was read. */
  public static Page unread(Span span) {
    return EMPTY.resumingAt(span.getFrom());
  }

  public static Page of(Collection<Version> versions, ByteString resume) {
    PageWriter page = new PageWriter();
    versions.forEach(page::add);
    return page.build(resume);
  }

  /** Unpacks the records, at the price of several objects for each. */
  public static List<Version> versions(Page page) {
    List<Version> versions = new ArrayList<>(page.getCount());
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      versions.add(record.version());
    }
    return versions;
  }

  /** The records of each entity as a page of their own, which shares this one's bytes. */
  public static List<Page> byEntity(Page page) {
    List<Page> entities = new ArrayList<>();
    for (PageCursor record = PageCursor.of(page); record.valid(); ) {
      byte[] array = record.array;
      int from = record.at;
      int id = record.idOffset();
      int idEnd = record.partOffset();
      int count = 0;
      do {
        record.next();
        count++;
      } while (record.valid()
          && Arrays.equals(array, id, idEnd, array, record.idOffset(), record.partOffset()));
      entities.add(of(array, from, record.at, count, ByteString.EMPTY));
    }
    return entities;
  }

  /** The memory that it takes to read them: they are merged with other layers', and encoded. */
  public static long weight(List<Page> pages) {
    return COPIES * bytes(pages);
  }

  public static long bytes(List<Page> pages) {
    long bytes = 0;
    for (int i = 0; i < pages.size(); i++) {
      bytes += pages.get(i).bytes();
    }
    return bytes;
  }

  /** The stamp of the newest record, or 0. */
  public static long newest(Page page) {
    if (page.getCount() == 0) {
      return 0;
    }
    long newest = 0;
    for (PageCursor record = PageCursor.of(page); record.valid(); record.next()) {
      newest = Math.max(newest, record.stamp());
    }
    return newest;
  }

  /**
   * Where both have a record, the upper one's wins. The result ends where the shorter page does.
   */
  public static Page overlay(Page upper, Page lower) {
    return merge(upper, lower, true);
  }

  /** As {@link #overlay}, over a page without tombstones, and leaving none. */
  public static Page visible(Page upper, Page live) {
    return live.getCount() == 0 && live.isLast()
        ? retain(upper, PageCursor::isLive)
        : merge(upper, live, false);
  }

  private static Page merge(Page upper, Page lower, boolean tombstones) {
    if (upper.getCount() == 0 && upper.isLast()) {
      return lower;
    }
    ByteString resume = earlier(upper.getResume(), lower.getResume());
    PageCursor above = PageCursor.of(before(upper, resume));
    PageCursor below = PageCursor.of(before(lower, resume));
    PageWriter merged = new PageWriter(above.end - above.at + below.end - below.at);
    while (above.valid()) {
      for (int order; below.valid() && (order = below.compareTo(above)) <= 0; below.next()) {
        if (order < 0) {
          merged.add(below);
        }
      }
      if (tombstones || above.isLive()) {
        // The run up to the next record below is copied in one piece.
        int from = above.at;
        int count = 0;
        do {
          above.next();
          count++;
        } while (above.valid()
            && (tombstones || above.isLive())
            && (!below.valid() || below.compareTo(above) > 0));
        merged.addPacked(above.array, from, above.at, count);
      } else {
        above.next();
      }
    }
    for (; below.valid(); below.next()) {
      merged.add(below);
    }
    return merged.build(resume);
  }

  private static Page before(Page page, ByteString resume) {
    return resume.equals(page.getResume())
        ? page
        : within(page, Spans.between(ByteString.EMPTY, resume));
  }

  /** The part of the page that lies in the span, which must not start before the page's does. */
  public static Page within(Page page, Span span) {
    boolean reaches = page.isLast() || Spans.ORDER.compare(span.getTo(), page.getResume()) <= 0;
    return within(PageCursor.of(page), span, reaches ? ByteString.EMPTY : page.getResume());
  }

  /** The page of the records ahead of the cursor that lie in the span. */
  public static Page within(PageCursor records, Span span, ByteString resume) {
    records.seek(span.from, 0, span.from.length);
    int from = records.at;
    int count = records.seek(span.to, 0, span.to.length);
    return of(records.array, from, records.at, count, resume);
  }

  /** With an array of its own. */
  public static Page detached(Page page) {
    return page.getCount() == 0
        ? EMPTY.resumingAt(page.getResume())
        : of(
            Arrays.copyOfRange(page.array, page.from, page.to),
            0,
            page.bytes(),
            page.getCount(),
            page.getResume());
  }

  /** The first page followed by the one that was read from where it ended. */
  public static Page join(Page first, Page next) {
    return first.getCount() == 0
        ? next
        : new PageWriter(first.bytes() + next.bytes())
            .addAll(first)
            .addAll(next)
            .build(next.getResume());
  }

  /** The page, ended early if it has more records than the limit. */
  public static Page cut(Page page, int limit) {
    if (page.getCount() <= limit) {
      return page;
    }
    PageCursor record = PageCursor.of(page);
    int from = record.at;
    for (int i = 0; i < limit; i++) {
      record.next();
    }
    return of(
        record.array,
        from,
        record.at,
        limit,
        ByteString.copyFrom(record.key().asReadOnlyByteBuffer()));
  }

  /**
   * Ends the spans' pages early, in place, where they pass so many bytes in all. The first keeps at
   * least one record.
   */
  public static void cutTo(long bytes, List<Page> pages, List<Span> spans) {
    long left = bytes;
    for (int i = 0; i < pages.size(); i++) {
      Page page = pages.get(i);
      if (page.bytes() > Math.max(0, left)) {
        int count = 0;
        PageCursor record = PageCursor.of(page);
        for (; record.recordEnd - page.from <= left; record.next()) {
          count++;
        }
        pages.set(i, count == 0 && i > 0 ? unread(spans.get(i)) : cut(page, Math.max(1, count)));
      }
      left -= page.bytes();
    }
  }

  /** What a fork sees of a layer that it inherits. */
  public static Page inheritable(Page page) {
    return retain(page, record -> !record.part().isCollectors());
  }

  public static Page retain(Page page, Predicate<PageCursor> wanted) {
    if (page.getCount() == 0) {
      return page;
    }
    PageCursor record = PageCursor.of(page);
    int from = record.at;
    int leading = 0;
    for (; record.valid() && wanted.test(record); record.next()) {
      leading++;
    }
    if (!record.valid()) {
      return page;
    }
    PageWriter kept = new PageWriter(record.end - from);
    kept.addPacked(record.array, from, record.at, leading);
    for (record.next(); record.valid(); record.next()) {
      if (wanted.test(record)) {
        kept.add(record);
      }
    }
    return kept.build(page.getResume());
  }

  private static ByteString earlier(ByteString resume, ByteString other) {
    return other.isEmpty() || (!resume.isEmpty() && Spans.ORDER.compare(resume, other) < 0)
        ? resume
        : other;
  }
}
