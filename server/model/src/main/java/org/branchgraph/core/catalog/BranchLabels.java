package org.branchgraph.core.catalog;

import static org.branchgraph.core.runtime.Failure.Kind.INVALID_ARGUMENT;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.protobuf.BytesValue;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.LabelSet;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Footprint;

/**
 * What users note on branches. No node acts on a label, so a change {@linkplain
 * StoredCatalog#urgentVersion wakes none}, and whoever reads them refreshes its copy first.
 */
public final class BranchLabels {
  /** Keyed by decimal branch id. A {@link LabelSet}, wrapped so that no node keeps it parsed. */
  public static final CatalogTable<BytesValue> TABLE =
      new CatalogTable<>("labels", BytesValue.parser());

  private static final int BYTES_MAX = 4096;
  private static final CharMatcher NOT_IN_NAMES =
      CharMatcher.javaIsoControl().or(CharMatcher.is('='));

  private BranchLabels() {}

  public static Map<String, String> of(CatalogView catalog, int branch) {
    return catalog.get(TABLE, Integer.toString(branch)) instanceof BytesValue row
        ? Protos.parse(LabelSet.parser(), row.getValue()).getLabelsMap()
        : Map.of();
  }

  /** What the result of {@link #of} takes of the heap. */
  public static long footprint(CatalogView catalog, int branch) {
    return catalog.get(TABLE, Integer.toString(branch)) instanceof BytesValue row
        ? Footprint.of(row.getValue())
        : 0;
  }

  /** Replaces the branch's labels, unless it has just these. */
  public static void copy(Catalog.Update update, int branch, Map<String, String> labels) {
    if (!labels.equals(of(update, branch))) {
      put(update, branch, labels);
    }
  }

  /** The row stays when it is empty, since late copies of requests are checked against it. */
  public static void put(Catalog.Update update, int branch, Map<String, String> labels) {
    ClusterVersion.require(ClusterVersion.SINCE_0_6_0, update, "labels");
    check(labels);
    LabelSet sorted = LabelSet.newBuilder().putAllLabels(new TreeMap<>(labels)).build();
    update.put(TABLE, Integer.toString(branch), BytesValue.of(sorted.toByteString()));
  }

  /** For a rebase. It takes no more room, so nothing refuses it. */
  static void move(Catalog.Update update, int from, int to) {
    if (update.get(TABLE, Integer.toString(from)) instanceof BytesValue row) {
      update.remove(TABLE, Integer.toString(from));
      update.putRegardless(TABLE, Integer.toString(to), row);
    }
  }

  public static void forget(Catalog.Update update, int branch) {
    if (update.get(TABLE, Integer.toString(branch)) != null) {
      update.remove(TABLE, Integer.toString(branch));
    }
  }

  public static void check(Map<String, String> labels) {
    if (labels.keySet().stream()
        .anyMatch(name -> name.isEmpty() || NOT_IN_NAMES.matchesAnyOf(name))) {
      throw INVALID_ARGUMENT.because("a label needs a name, without '=' or a control character");
    }
    long bytes =
        labels.entrySet().stream()
            .mapToLong(
                each -> Utf8.encodedLength(each.getKey()) + Utf8.encodedLength(each.getValue()))
            .sum();
    if (bytes > BYTES_MAX) {
      throw INVALID_ARGUMENT.because(
          "a branch's labels may have %s bytes of names and values, and these would have %s; keep larger things in an entity"
              .formatted(BYTES_MAX, bytes));
    }
  }
}
