package org.branchgraph.files.rows;

import static org.branchgraph.files.Graph.ROOT;

import com.google.common.collect.Maps;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.branchgraph.client.Link;
import org.branchgraph.client.Values;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.branchgraph.files.values.CellType;
import org.branchgraph.files.values.Numerals;

/**
 * The keys of links whose rows give none. They count the links between two ends, and never depend
 * on props. Earlier releases hashed the props, so a link without an origin that has either kind may
 * be imported.
 */
public final class LinkKeys {
  /** Counted keys come in their order. */
  public static final Comparator<String> ORDER =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  private static final HashFunction HASH = Hashing.farmHashFingerprint64();
  private static final Pattern COUNTED = Pattern.compile("0(-\\d+)?");
  private static final Pattern HASHED = Pattern.compile("(?<hash>[0-9a-f]{1,16})(-\\d+)?");

  /** Leading zeros were left out. One hash in 2^40 has fewer digits. */
  private static final Pattern LIKE_A_HASH = Pattern.compile("[1-9a-f][0-9a-f]{6,15}(-\\d+)?");

  private static final String CONTAINS = "contains";

  private LinkKeys() {}

  /** The key of a link, if so many come before it. */
  public static String counted(int earlier) {
    return earlier == 0 ? "0" : "0-" + earlier;
  }

  static boolean isCounted(String key) {
    return COUNTED.matcher(key).matches();
  }

  /**
   * Whether some release may have given the key to a row. A hash no longer fits once a program has
   * changed the props, and then looks like the random keys of clients before 0.4.0.
   */
  public static boolean mayBeMade(String key) {
    return isCounted(key) || LIKE_A_HASH.matcher(key).matches();
  }

  /** Whether the key is a hash of the link's props, or of those that are a table's columns. */
  static boolean isHashed(Link link, Predicate<String> isColumn) {
    Matcher key = HASHED.matcher(link.key());
    return key.matches()
        && Stream.of(link.props(), Maps.filterKeys(link.props(), isColumn::test))
            .flatMap(props -> Stream.of(props, meanings(props)))
            .anyMatch(props -> Long.toHexString(hashOf(props)).equals(key.group("hash")));
  }

  /** The link that attaches an entity to root. It belongs to no table. */
  public static Link attaching(String id) {
    return new Link(ROOT, CONTAINS, id, counted(0), Map.of());
  }

  public static boolean attaches(Link link) {
    return link.source().equals(ROOT)
        && link.type().equals(CONTAINS)
        && link.props().isEmpty()
        && link.origins().isEmpty();
  }

  /** The same in any order. */
  public static long hashOf(Map<String, Object> props) {
    return Values.encode(props).stream()
        .mapToLong(prop -> HASH.hashBytes(prop.toByteArray()).asLong())
        .sum();
  }

  /** The second release hashed one value for 1, 1.0 and "1", and none for a gap. */
  private static Map<String, Object> meanings(Map<String, Object> props) {
    return Maps.filterValues(
        Maps.transformValues(props, LinkKeys::meaning), value -> !value.equals(Double.NaN));
  }

  private static Object meaning(Object value) {
    return switch (value) {
      case Double real when real == Math.rint(real) && Math.abs(real) < 0x1p63 -> real.longValue();
      case List<?> list -> list.stream().map(LinkKeys::meaning).toList();
      case String text ->
          switch (Numerals.shape(text)) {
            case INTEGER, LARGE_INTEGER -> CellType.INTEGER.parse(text, DecimalMark.POINT);
            case POINT, POINT_OR_THOUSANDS, EXPONENT, NON_FINITE ->
                meaning(CellType.REAL.parse(text, DecimalMark.POINT));
            case FLAG -> CellType.FLAG.parse(text, null);
            case GAP -> Double.NaN;
            default -> text;
          };
      default -> value;
    };
  }
}
