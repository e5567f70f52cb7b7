package org.branchgraph.core.graph;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first records of a span, in key order, packed as {@link PageCursor} reads them. Pages share
 * their arrays, which never change. {@link Pages} cuts and merges them.
 */
public final class Page {
  final byte[] array;
  final int from;
  final int to;
  private final int count;
  private final ByteString resume;

  Page(byte[] array, int from, int to, int count, ByteString resume) {
    this.array = array;
    this.from = from;
    this.to = to;
    this.count = count;
    this.resume = resume;
  }

  public static Page of(PageMessage message) {
    Slice records = Slice.of(message.getRecords());
    return Pages.of(
        records.array, records.from, records.to, message.getCount(), message.getResume());
  }

  public PageMessage toMessage() {
    return PageMessage.newBuilder()
        .setRecords(getRecords())
        .setCount(count)
        .setResume(resume)
        .build();
  }

  public ByteString getRecords() {
    return UnsafeByteOperations.unsafeWrap(array, from, to - from);
  }

  public int getCount() {
    return count;
  }

  /** The key to go on from; empty if the span is exhausted. */
  public ByteString getResume() {
    return resume;
  }

  /** What its records take. */
  public int bytes() {
    return to - from;
  }

  /** Whether its span has no records beyond it. */
  public boolean isLast() {
    return resume.isEmpty();
  }

  /** Whether the read that gave it had no room left, and so did not begin with its span. */
  public boolean isUnread(Span span) {
    return !isLast() && resume.equals(span.getFrom());
  }

  public Page resumingAt(ByteString key) {
    return Pages.of(array, from, to, count, key);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Page page
        && Arrays.equals(array, from, to, page.array, page.from, page.to)
        && resume.equals(page.resume);
  }

  @Override
  public int hashCode() {
    return 31 * getRecords().hashCode() + resume.hashCode();
  }
}
