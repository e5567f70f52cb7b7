package org.branchgraph.files;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.branchgraph.api.Value;

/** The values that mean "nothing". A number among them matches however it is spelled or typed. */
final class Nulls {
  private final Set<String> texts;
  private final List<BigDecimal> numbers = new ArrayList<>();
  private final boolean anyButZero;

  Nulls(List<String> markers) {
    texts = Set.copyOf(markers);
    for (String marker : markers) {
      BigDecimal number = Numerals.value(marker);
      if (number != null) {
        numbers.add(number);
      }
    }
    anyButZero = markers.stream().anyMatch(marker -> !isZero(marker));
  }

  /** Whether a link's end is none. */
  boolean isEnd(String cell) {
    if (texts.contains(cell)) {
      return true;
    }
    BigDecimal number = numbers.isEmpty() ? null : Numerals.value(cell);
    return number != null
        && numbers.stream()
            .anyMatch(
                marker -> marker.compareTo(number) == 0 || isSingle(marker, number.doubleValue()));
  }

  /** River tables write 0 for "no reach", but in a prop it is a quantity like any other. */
  boolean isProp(String cell) {
    return anyButZero && isEnd(cell) && !isZero(cell);
  }

  boolean isProp(Value value) {
    if (!anyButZero) {
      return false;
    }
    return switch (value.getKindCase()) {
      case TEXT -> isProp(value.getText());
      case INTEGER -> isProp(Long.toString(value.getInteger()));

      case REAL ->
          isProp(Double.toString(value.getReal()))
              || (Double.isNaN(value.getReal()) && isProp("nan"));
      default -> false;
    };
  }

  /** GIS tools keep markers such as -9999.9 and -3.4028235e38 as floats, and then widen them. */
  private static boolean isSingle(BigDecimal marker, double value) {
    float single = marker.floatValue();
    return single == value
        && (value % 1 != 0 || Math.abs(value) > Long.MAX_VALUE)
        && new BigDecimal(Float.toString(single)).compareTo(marker) == 0;
  }

  private static boolean isZero(String cell) {
    BigDecimal number = Numerals.value(cell);
    return number != null && number.signum() == 0;
  }
}
