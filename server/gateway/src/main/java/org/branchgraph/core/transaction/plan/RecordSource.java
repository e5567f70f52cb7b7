package org.branchgraph.core.transaction.plan;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;

/** Somewhere to read live records from. */
@FunctionalInterface
public interface RecordSource {
  int SPANS_PER_READ = 1024;
  int LEADING_BYTES = 2 << 20;

  /** Above what the records of an entity take that is within the limits. */
  long ENTITY_BYTES_MAX = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 64 << 20, 128 << 20);

  /** One page for each span. */
  List<Page> read(List<Span> spans);

  /** Of a span that was just read, only these parts need still hold at the commit. */
  default void narrow(Span read, List<Span> parts) {}

  /** The stored version of each key, with its remains. A source may know of none. */
  default List<Version> stored(List<ByteString> keys) {
    return Collections.nCopies(keys.size(), Version.getDefaultInstance());
  }

  /** The stamp at which it has read so far; 0 if that is not known. */
  default long stamp() {
    return 0;
  }

  /** The records up to this stamp are inherited; 0 if none are, or that does not matter. */
  default long forkedAt() {
    return 0;
  }

  /** Whether a deletion may leave its mark for merges. */
  default boolean marksDeletions() {
    return false;
  }

  /** Those of the entities to which collected links may lead. A source may know of none. */
  default List<String> linkedByRemains(List<String> ids) {
    return List.of();
  }

  /** Whether the collector may have taken the entity together with links to chunks. */
  default boolean hadChunks(String id) {
    return false;
  }

  /** Told when so many bytes of one entity's records are held together. */
  default void hold(long bytes) {}

  /** The same source, for a request that pays for the entities which it puts together. */
  static RecordSource paidBy(RequestBudget requestBudget, RecordSource source) {
    return new RecordSource() {
      @Override
      public List<Page> read(List<Span> spans) {
        return source.read(spans);
      }

      @Override
      public void hold(long bytes) {
        requestBudget.hold(bytes);
      }

      @Override
      public Page oversized(Span span, List<Page> pages) {
        return source.oversized(span, pages);
      }
    };
  }

  /**
   * Reads the first of these spans of single entities, at least one, each until it ends or has
   * reached the given part.
   */
  default List<Page> readLeading(List<Span> spans, Part farEnough) {
    return extend(
        spans,
        read(spans.size() > SPANS_PER_READ ? spans.subList(0, SPANS_PER_READ) : spans),
        farEnough);
  }

  /** As {@link #readLeading}, given the spans' first pages. */
  default List<Page> extend(List<Span> spans, List<Page> pages, Part farEnough) {
    if (pages.size() == 1 && pages.getFirst().isLast()) {
      return pages;
    }
    List<Page> leading = new ArrayList<>(pages.size());
    long bytes = 0;
    for (Page page : pages) {
      Span span = spans.get(leading.size());
      if (page.isUnread(span)
          || (bytes >= LEADING_BYTES && !hasReached(page.getResume(), farEnough))) {
        break;
      }
      leading.add(complete(span, page, farEnough));
      bytes += leading.getLast().bytes();
    }
    return leading;
  }

  /** Reads on from a span's first page, until it ends or has reached the given part. */
  default Page complete(Span span, Page first, Part farEnough) {
    if (hasReached(first.getResume(), farEnough)) {
      return first;
    }
    List<Page> pages = new ArrayList<>(List.of(first));
    int bytes = first.bytes();
    while (!hasReached(pages.getLast().getResume(), farEnough)) {
      if (bytes > ENTITY_BYTES_MAX && Keys.part(pages.getLast().getResume()) == Part.PROP) {
        return oversized(span, pages);
      }
      pages.add(read(List.of(Spans.between(pages.getLast().getResume(), span.getTo()))).getFirst());
      bytes += pages.getLast().bytes();
      hold(bytes);
    }
    PageWriter whole = new PageWriter(bytes);
    pages.forEach(whole::addAll);
    return whole.build(pages.getLast().getResume());
  }

  /** What stands for an entity whose records do not fit in memory, given their first pages. */
  default Page oversized(Span span, List<Page> pages) {
    throw INVALID_ARGUMENT.because(
        "the props of '%s' are too large to read at once, and the limit is 16 MiB; get the entity, and remove some"
            .formatted(Keys.entity(span.getFrom())));
  }

  /** As {@link #readLeading}, for all the spans. */
  default List<Page> readAll(List<Span> spans, Part farEnough) {
    List<Page> pages = new ArrayList<>(spans.size());
    while (pages.size() < spans.size()) {
      pages.addAll(readLeading(spans.subList(pages.size(), spans.size()), farEnough));
    }
    return pages;
  }

  private static boolean hasReached(ByteString resume, Part part) {
    return resume.isEmpty() || Keys.part(resume).compareTo(part) >= 0;
  }
}
