package org.branchgraph.core.merge.sides;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.branchgraph.api.Chunks;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Slots;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/** Reads an entity's slots in several snapshots side by side, with one page of each in memory. */
public final class SlotRows {
  private SlotRows() {}

  /**
   * Hands over each slot that any side has filled, with each side's chunks in it: none or one,
   * unless links were made by hand.
   */
  public static void forEach(
      String owner, List<MergeSide> sides, BiConsumer<String, List<List<String>>> visitor) {
    List<PeekingIterator<ByteString>> links =
        sides.stream().map(side -> Iterators.peekingIterator(links(side, owner))).toList();
    while (links.stream().anyMatch(Iterator::hasNext)) {
      String prefix =
          links.stream()
              .filter(Iterator::hasNext)
              .map(each -> slotPrefix(each.peek()))
              .min(Comparator.naturalOrder())
              .orElseThrow();
      Map<String, List<List<String>>> rows = new TreeMap<>();
      for (int side = 0; side < links.size(); side++) {
        PeekingIterator<ByteString> ofSide = links.get(side);
        while (ofSide.hasNext() && slotPrefix(ofSide.peek()).equals(prefix)) {
          ByteString link = ofSide.next();
          rows.computeIfAbsent(Slots.slot(link), _ -> emptyRow(sides.size()))
              .get(side)
              .add(Slots.chunk(link));
        }
      }
      rows.forEach(visitor);
    }
  }

  private static List<List<String>> emptyRow(int sides) {
    return Stream.<List<String>>generate(ArrayList::new).limit(sides).toList();
  }

  private static String slotPrefix(ByteString link) {
    return Slots.chunk(link).substring(0, Chunks.SLOT_PREFIX_LENGTH);
  }

  private static Iterator<ByteString> links(MergeSide side, String owner) {
    return new AbstractIterator<>() {
      private @Nullable Span rest = Slots.all(owner);
      private Iterator<ByteString> keys = Collections.emptyIterator();

      @Override
      protected @Nullable ByteString computeNext() {
        while (!keys.hasNext() && rest != null) {
          Page page = side.pages(List.of(rest), 0, false).getFirst();
          rest = Spans.after(rest, page);
          keys =
              Pages.versions(page).stream().map(Version::getKey).filter(Slots::isLink).iterator();
        }
        return keys.hasNext() ? keys.next() : endOfData();
      }
    };
  }
}
