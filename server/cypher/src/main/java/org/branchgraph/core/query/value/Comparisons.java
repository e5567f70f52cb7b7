package org.branchgraph.core.query.value;

import static org.branchgraph.core.query.value.Null.NULL;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Cypher's ways to compare. {@code =} and {@code <} give null where a null or another kind leaves
 * the answer open. Sorting and grouping always give an answer.
 */
public final class Comparisons {

  private Comparisons() {}

  /** The value of {@code left = right}. */
  public static Object equal(Object left, Object right, Meter meter) {
    meter.tick(1);
    if (left == NULL || right == NULL) {
      return NULL;
    } else if (left instanceof Number one && right instanceof Number other) {
      return !isNan(one) && !isNan(other) && compareNumbers(one, other) == 0;
    } else if (left instanceof List<?> one && right instanceof List<?> other) {
      return one.size() == other.size() ? allEqual(one, other, meter) : false;
    } else if (left instanceof Map<?, ?> one && right instanceof Map<?, ?> other) {
      meter.tick(one.size());
      return one.keySet().equals(other.keySet())
          ? allEqual(sortedValues(one), sortedValues(other), meter)
          : false;
    }
    refuseTimeAgainstText(left, right);
    return order(left, right, meter) == 0;
  }

  private static void refuseTimeAgainstText(Object left, Object right) {
    if (left instanceof String != right instanceof String) {
      Kind other = Kind.of(left instanceof String ? right : left);
      if (other.isOfTime()) {
        throw other.comparedWithText();
      }
    }
  }

  private static Object allEqual(List<?> left, List<?> right, Meter meter) {
    Object all = true;
    for (int i = 0; i < left.size(); i++) {
      Object same = equal(left.get(i), right.get(i), meter);
      if (same.equals(false)) {
        return false;
      }
      all = same == NULL ? NULL : all;
    }
    return all;
  }

  /**
   * The value of {@code <} and its kin, given the test that the sign of the comparison must pass.
   */
  public static Object compare(Object left, Object right, IntPredicate test, Meter meter) {
    if (left instanceof Number one && right instanceof Number other) {
      return !isNan(one) && !isNan(other) && test.test(compareNumbers(one, other));
    } else if (left instanceof List<?> one && right instanceof List<?> other) {
      for (int i = 0; i < Math.min(one.size(), other.size()); i++) {
        if (!equal(one.get(i), other.get(i), meter).equals(true)) {
          return compare(one.get(i), other.get(i), test, meter);
        }
      }
      return test.test(Integer.compare(one.size(), other.size()));
    }
    refuseTimeAgainstText(left, right);
    Kind kind = Kind.of(left);
    return kind == Kind.of(right)
            && (kind == Kind.STRING || kind == Kind.BOOLEAN || kind.isTemporal())
        ? test.test(order(left, right, meter))
        : NULL;
  }

  /** The total order of {@code ORDER BY}, {@code min} and {@code max}. */
  public static int order(Object left, Object right, Meter meter) {
    meter.tick(1);
    if (left instanceof Number one && right instanceof Number other) {
      return compareNumbers(one, other);
    }
    Kind kind = Kind.of(left);
    if (kind != Kind.of(right)) {
      return kind.compareTo(Kind.of(right));
    }
    return switch (kind) {
      case STRING -> orderTexts((String) left, (String) right, meter);
      case BOOLEAN -> Boolean.compare((Boolean) left, (Boolean) right);
      case BYTES -> {
        meter.pass(((ByteString) left).size());
        yield ByteString.unsignedLexicographicalComparator()
            .compare((ByteString) left, (ByteString) right);
      }
      case DATETIME -> ((ZonedDateTime) left).compareTo((ZonedDateTime) right);
      case LOCAL_DATETIME -> ((LocalDateTime) left).compareTo((LocalDateTime) right);
      case DATE -> ((LocalDate) left).compareTo((LocalDate) right);
      case TIME -> ((OffsetTime) left).compareTo((OffsetTime) right);
      case LOCAL_TIME -> ((LocalTime) left).compareTo((LocalTime) right);
      case DURATION -> ((CalendarDuration) left).compareTo((CalendarDuration) right);
      case LIST -> orderLists((List<?>) left, (List<?>) right, meter);
      case NODE -> orderTexts(((NodeValue) left).id(), ((NodeValue) right).id(), meter);
      case MAP, RELATIONSHIP, PATH -> orderLists(parts(left), parts(right), meter);
      case NULL, INTEGER, FLOAT -> 0;
    };
  }

  private static List<?> parts(Object value) {
    return switch (value) {
      case Relationship link -> List.of(link.source(), link.type(), link.target(), link.key());
      case Path path -> List.of(path.start(), path.links());
      default -> {
        Map<?, ?> map = (Map<?, ?>) value;
        yield List.of(
            (long) map.size(), List.copyOf(new TreeSet<>(map.keySet())), sortedValues(map));
      }
    };
  }

  private static List<?> sortedValues(Map<?, ?> map) {
    return List.copyOf(new TreeMap<>(map).values());
  }

  private static int orderLists(List<?> left, List<?> right, Meter meter) {
    for (int i = 0; i < Math.min(left.size(), right.size()); i++) {
      int sign = order(left.get(i), right.get(i), meter);
      if (sign != 0) {
        return sign;
      }
    }
    return Integer.compare(left.size(), right.size());
  }

  /** By code points, which is also the order of their UTF-8. */
  private static int orderTexts(String left, String right, Meter meter) {
    int common = Math.min(left.length(), right.length());
    meter.pass(common);
    for (int i = 0; i < common; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  /** Exact, although a double cannot hold every integer. NaN comes last. */
  private static int compareNumbers(Number left, Number right) {
    if (left instanceof Long one && right instanceof Long other) {
      return Long.compare(one, other);
    } else if (left.doubleValue() != right.doubleValue()) {
      return Double.compare(left.doubleValue(), right.doubleValue());
    }
    return left instanceof Double && right instanceof Double
        ? 0
        : exact(left).compareTo(exact(right));
  }

  private static BigDecimal exact(Number number) {
    return number instanceof Long whole
        ? BigDecimal.valueOf(whole)
        : new BigDecimal(number.doubleValue());
  }

  private static boolean isNan(Number number) {
    return Double.isNaN(number.doubleValue());
  }
}
