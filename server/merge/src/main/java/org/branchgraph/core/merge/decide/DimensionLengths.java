package org.branchgraph.core.merge.decide;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeMultimap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.api.Chunks;
import org.branchgraph.api.Value;
import org.branchgraph.core.graph.PackedLists;
import org.branchgraph.core.graph.Slots;
import org.jspecify.annotations.Nullable;

/** The lengths that some arrays give their named dimensions, each in its group. */
final class DimensionLengths {
  /** Two groups, of which one is the other or lies within it, that disagree on a dimension. */
  record Misfit(String path, String ours, String theirs) {}

  private static final String JSON_TEXT = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
  private static final Pattern SHAPE = Pattern.compile("\"shape\"\\s*:\\s*\\[([^\\]]*+)\\]");
  private static final Pattern NAMES =
      Pattern.compile("\"_ARRAY_DIMENSIONS\"\\s*:\\s*\\[((?:[\\s,]|" + JSON_TEXT + ")*+)\\]");
  private static final Pattern ELEMENT = Pattern.compile(JSON_TEXT + "|[0-9]+");

  /** As "name=length", by the group's folder followed by the name. */
  private final SetMultimap<String, String> byPath = TreeMultimap.create();

  /** Takes the props that describe the array in a folder. */
  void add(String folder, Map<String, Object> metadata) {
    String group = Slots.folder(folder.substring(0, folder.length() - 1));
    Stream<String> stored =
        metadata.entrySet().stream()
            .filter(prop -> prop.getKey().startsWith(Chunks.DIMENSIONS))
            .flatMap(prop -> PackedLists.elements((Value) prop.getValue()))
            .map(Value::getText);
    // Zarr 2 has the names in one document and the lengths in another.
    Stream<String> ofZarr2 =
        Streams.zip(
            elements(NAMES, metadata.get(Chunks.METADATA + folder + ".zattrs")),
            elements(SHAPE, metadata.get(Chunks.METADATA + folder + ".zarray")),
            (name, length) -> name.substring(1, name.length() - 1) + "=" + length);
    Stream.concat(stored, ofZarr2).forEach(each -> byPath.put(group + name(each), each));
  }

  private static Stream<String> elements(Pattern list, @Nullable Object document) {
    if (!(document instanceof Value value)) {
      return Stream.empty();
    }
    Matcher found =
        list.matcher(value.hasText() ? value.getText() : value.getData().toStringUtf8());
    return found.find()
        ? ELEMENT.matcher(found.group(1)).results().map(MatchResult::group)
        : Stream.empty();
  }

  private static String name(String dimension) {
    return dimension.replaceFirst("=[0-9]+$", "");
  }

  /**
   * A group inherits the dimensions of those above it.
   *
   * @param sides all arrays of each side. Two groups that disagree there, as the levels of a
   *     pyramid do, are meant to.
   */
  @Nullable Misfit misfitWith(DimensionLengths theirs, List<DimensionLengths> sides) {
    Misfit found = misfitWithOuter(theirs, sides);
    Misfit reverse = found == null ? theirs.misfitWithOuter(this, sides) : null;
    return reverse == null ? found : new Misfit(reverse.path(), reverse.theirs(), reverse.ours());
  }

  private @Nullable Misfit misfitWithOuter(DimensionLengths other, List<DimensionLengths> sides) {
    for (String path : byPath.keySet()) {
      Set<String> lengths = byPath.get(path);
      String name = name(lengths.iterator().next());
      String group = path.substring(0, path.length() - name.length());
      for (int end = group.indexOf('/'); end >= 0; end = group.indexOf('/', end + 1)) {
        String outer = group.substring(0, end + 1) + name;
        if (differ(lengths, other.byPath.get(outer))
            && sides.stream().noneMatch(it -> differ(it.byPath.get(path), it.byPath.get(outer)))) {
          return new Misfit(
              path, String.join(", ", lengths), String.join(", ", other.byPath.get(outer)));
        }
      }
    }
    return null;
  }

  private static boolean differ(Set<String> one, Set<String> other) {
    return !one.isEmpty() && !other.isEmpty() && !one.equals(other);
  }
}
