package org.branchgraph.files.values;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.branchgraph.files.ImportOptions.DecimalMark;
import org.jspecify.annotations.Nullable;

/** The values that mean "nothing". A number among them matches however it is spelled or typed. */
public final class Nulls {
  private final Set<String> texts;
  private final List<BigDecimal> numbers = new ArrayList<>();
  private final boolean anyButZero;

  public Nulls(List<String> markers) {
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
  public boolean isEnd(String cell) {
    return matches(cell, null);
  }

  private boolean matches(String cell, @Nullable DecimalMark mark) {
    if (texts.contains(cell)) {
      return true;
    }
    BigDecimal number =
        numbers.isEmpty() ? null : Numerals.value(mark == null ? cell : Numerals.plain(cell, mark));
    return number != null
        && numbers.stream()
            .anyMatch(
                marker -> marker.compareTo(number) == 0 || isSingle(marker, number.doubleValue()));
  }

  /** River tables write 0 for "no reach", but in a prop it is a quantity like any other. */
  public boolean isProp(Object value) {
    return isProp(value, null);
  }

  /** The same, for a cell that is known to have this decimal mark. */
  public boolean isProp(Object value, @Nullable DecimalMark mark) {
    if (!anyButZero || value instanceof List || value instanceof ByteString) {
      return false;
    }
    String cell = value.toString();
    return (matches(cell, mark) && !isZero(cell))
        || (value.equals(Double.NaN) && texts.contains("nan"));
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
