package org.branchgraph.files.rows;

import static org.branchgraph.files.values.BadValue.quote;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.branchgraph.files.Graph;
import org.branchgraph.files.scratch.Earliest;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fingerprints;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;

/**
 * Cells that name several ends, as {@code 31 21} or {@code [31, 21]} do. An id may look the same,
 * so only an option splits them. Without it, an end that is no entity's id, though its parts are,
 * stops the import: creating or skipping it would cut the river.
 */
public final class JoinedEnds {

  private static final int BATCH_IDS = 1_000;

  /** The likeliest first, since ids that are parted by a mark may hold spaces. */
  private static final String SEPARATORS = ";|, ";

  private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.anyOf("'\""));

  private final Scratch scratch;
  private final Sorter missing;

  public JoinedEnds(Scratch scratch) {
    this.scratch = scratch;
    this.missing = new Sorter(scratch);
  }

  /** The ids in a cell. */
  public static List<String> split(String cell, String separator) {
    String text = cell.strip();
    boolean enclosed =
        (text.startsWith("[") && text.endsWith("]"))
            || (text.startsWith("{") && text.endsWith("}"));
    return Splitter.on(separator)
        .trimResults(PADDING)
        .omitEmptyStrings()
        .splitToList(enclosed ? text.substring(1, text.length() - 1) : text);
  }

  /** Takes the first mention of an end that is neither in the files nor on the branch. */
  public void addMissing(Fact end) {
    if (parts(end.name()).size() > 1) {
      missing.add(end);
    }
  }

  /**
   * Offers a refusal for each that seems to be several ids.
   *
   * @param ids all that the files name
   */
  public void check(Sorter ids, Graph graph, Earliest refusals) {
    if (missing.size() == 0) {
      return;
    }
    var inFiles = new Fingerprints(scratch);
    ids.forEachRange(range -> range.forEachRemaining(id -> inFiles.add(id.name())));
    missing.forEachRange(
        range ->
            Iterators.partition(range, BATCH_IDS)
                .forEachRemaining(ends -> examine(ends, inFiles::contains, graph, refusals)));
  }

  /** The same for some missing ends, where the test knows the ids that the graph lacks. */
  public static void examine(
      List<Fact> ends, Predicate<String> inFiles, Graph graph, Earliest refusals) {
    Set<String> stored = new HashSet<>();
    List<String> parts =
        ends.stream().flatMap(end -> parts(end.name()).stream()).distinct().toList();
    Lists.partition(parts, BATCH_IDS).forEach(some -> stored.addAll(graph.entities(some).keySet()));
    for (Fact end : ends) {
      if (isList(end.name(), inFiles.or(stored::contains))) {
        refusals.offer(end, advice(end.name()));
      }
    }
  }

  public static boolean isList(String end, Predicate<String> isId) {
    return parts(end).size() > 1 && areIds(parts(end), isId);
  }

  public static String advice(String end) {
    String separator = separator(end);
    return "%s is no entity's id, and may be a list of several; pass --split-ends %s if it is, or --split-ends none if it is one id"
        .formatted(quote(end), separator.equals(" ") ? "space" : quote(separator));
  }

  /** Some may lie outside a table that is an excerpt, if they look like those that do not. */
  private static boolean areIds(List<String> parts, Predicate<String> known) {
    boolean alike =
        parts.stream().map(part -> part.replaceAll("\\d+", "0")).distinct().count() == 1;
    return alike ? parts.stream().anyMatch(known) : parts.stream().allMatch(known);
  }

  public static List<String> parts(String end) {
    return split(end, separator(end));
  }

  private static String separator(String cell) {
    return Character.toString(
        SEPARATORS.chars().filter(mark -> cell.indexOf(mark) >= 0).findFirst().orElse(' '));
  }
}
