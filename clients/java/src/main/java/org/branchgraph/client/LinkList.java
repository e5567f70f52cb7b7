package org.branchgraph.client;

import com.google.common.base.Utf8;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * One entity's outgoing links, in the nodes' order. It never changes, and shares all the chunks
 * that an edit leaves alone with the list that the edit makes.
 */
final class LinkList extends AbstractList<Link> implements RandomAccess {
  private static final int CHUNK_LINKS = 128;

  /** Rough sizes in the heap, apart from the characters. */
  private static final int LINK_BYTES = 128;

  private static final int VALUE_BYTES = 120;

  private static final Comparator<Link> ORDER =
      (a, b) -> {
        int order = compare(a.type(), b.type());
        order = order != 0 ? order : compare(a.target(), b.target());
        return order != 0 ? order : compare(a.key(), b.key());
      };

  /** None is empty. */
  private final Link[][] chunks;

  /** How many links there are before each chunk, and then in all. */
  private final int[] starts;

  private final long bytes;

  private LinkList(Link[][] chunks, int[] starts, long bytes) {
    this.chunks = chunks;
    this.starts = starts;
    this.bytes = bytes;
  }

  static LinkList of(List<Link> ordered) {
    LinkList empty = new LinkList(new Link[0][], new int[1], 0);
    return empty.replace(0, 0, ordered.toArray(new Link[0]), bytesOf(ordered));
  }

  /** About how much memory it keeps. */
  long bytes() {
    return bytes;
  }

  LinkList with(Answer.Changes changes) {
    LinkList list = this;
    for (Link link : changes.removed()) {
      list = list.edit(link, null);
    }
    for (Link link : changes.set()) {
      list = list.edit(link, link);
    }
    return list;
  }

  private LinkList edit(Link name, @Nullable Link replacement) {
    if (chunks.length == 0) {
      return replacement == null ? this : of(List.of(replacement));
    }
    int index = chunkOf(name);
    Link[] chunk = chunks[index];
    int found = Arrays.binarySearch(chunk, name, ORDER);
    int at = found < 0 ? -found - 1 : found;
    int gone = found < 0 ? 0 : 1;
    int added = replacement == null ? 0 : 1;
    Link[] links = Arrays.copyOf(chunk, chunk.length + added - gone);
    System.arraycopy(chunk, at + gone, links, at + added, chunk.length - at - gone);
    if (replacement != null) {
      links[at] = replacement;
    }
    long moreBytes = bytesOf(replacement) - (found < 0 ? 0 : bytesOf(chunk[found]));
    return replace(index, index + 1, links, moreBytes);
  }

  /** The last chunk that starts at or before the link, or else the first. */
  private int chunkOf(Link link) {
    int found = Arrays.binarySearch(chunks, new Link[] {link}, (a, b) -> ORDER.compare(a[0], b[0]));
    return found >= 0 ? found : Math.max(0, -found - 2);
  }

  /** The list with these links in place of a range of chunks. */
  private LinkList replace(int from, int to, Link[] links, long moreBytes) {
    int pieces = links.length == 0 ? 0 : Math.max(1, links.length / CHUNK_LINKS);
    Link[][] edited = Arrays.copyOf(chunks, chunks.length + pieces - (to - from));
    System.arraycopy(chunks, to, edited, from + pieces, chunks.length - to);
    int[] offsets = Arrays.copyOf(starts, edited.length + 1);
    for (int i = 0, taken = 0; i < pieces; i++) {
      int end = taken + (links.length - taken) / (pieces - i);
      edited[from + i] = pieces == 1 ? links : Arrays.copyOfRange(links, taken, end);
      offsets[from + i] = starts[from] + taken;
      taken = end;
    }
    int moreLinks = links.length - (starts[to] - starts[from]);
    for (int i = to; i < starts.length; i++) {
      offsets[from + pieces + i - to] = starts[i] + moreLinks;
    }
    return new LinkList(edited, offsets, bytes + moreBytes);
  }

  @Override
  public int size() {
    return starts[chunks.length];
  }

  @Override
  public Link get(int index) {
    int found = Arrays.binarySearch(starts, Objects.checkIndex(index, size()));
    int chunk = found >= 0 ? found : -found - 2;
    return chunks[chunk][index - starts[chunk]];
  }

  @Override
  public Iterator<Link> iterator() {
    return Iterators.concat(Iterators.transform(Iterators.forArray(chunks), Iterators::forArray));
  }

  /** By the length of their UTF-8, and then by its bytes, which is by code points. */
  private static int compare(String a, String b) {
    if (a.equals(b)) {
      return 0;
    }
    int order = Utf8.encodedLength(a) - Utf8.encodedLength(b);
    for (int i = 0; order == 0; i++) {
      order = a.codePointAt(i) - b.codePointAt(i);
    }
    return order;
  }

  private static long bytesOf(@Nullable Object part) {
    long bytes = 0;
    if (part instanceof Link link) {
      bytes = LINK_BYTES + bytesOf(link.target()) + bytesOf(link.key());
      for (Link.Origin origin : link.origins()) {
        bytes += VALUE_BYTES + bytesOf(origin.row());
      }
      for (Object value : link.props().values()) {
        bytes += 2 * VALUE_BYTES + bytesOf(value);
      }
    } else if (part instanceof List<?> items) {
      for (Object item : items) {
        bytes += bytesOf(item) + (item instanceof Link ? 0 : VALUE_BYTES / 2);
      }
    } else if (part instanceof String text) {
      bytes = Utf8.encodedLength(text);
    } else if (part instanceof ByteString data) {
      bytes = data.size();
    }
    return bytes;
  }
}
