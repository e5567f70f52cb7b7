package org.branchgraph.files;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads props that hold ids or keys. A number has lost the spelling that its id has kept. */
final class IdProps {
  private static final int TRAILING_ZEROS_MAX = 6;

  private IdProps() {}

  /** Whether the prop, or an item of it, may stand for the id. */
  static boolean names(@Nullable Object prop, String id) {
    return items(prop)
        .anyMatch(
            item ->
                item instanceof String text
                    ? id.equals(text) || id.equals(IdSpelling.whole(text))
                    : item instanceof Number && canonical(item).equals(canonical(id)));
  }

  /** The ids that a prop may stand for: 2.1 may have been 2.10, or 2,1. */
  static Stream<String> spellings(@Nullable Object prop) {
    return items(prop)
        .flatMap(item -> Stream.concat(Stream.of(item.toString(), canonical(item)), padded(item)))
        .filter(id -> Names.isValid(id) && names(prop, id))
        .distinct();
  }

  /** The ids that a prop names, each in its {@link #canonical} spelling. */
  static Set<String> ids(@Nullable Object prop) {
    return items(prop).map(IdProps::canonical).collect(Collectors.toSet());
  }

  /** One spelling for an id, and for a prop that names it as a number of either type. */
  static String canonical(Object id) {
    String text = id.toString();
    BigDecimal number = Numerals.value(text);
    return number == null
        ? text
        : requireNonNullElse(IdSpelling.whole(text), number.stripTrailingZeros().toString());
  }

  /** Whether the cell is a fraction that a double would spell otherwise. */
  static boolean losesSpelling(String cell) {
    BigDecimal number = Numerals.value(cell);
    return number != null
        && number.stripTrailingZeros().scale() > 0
        && !(Double.isFinite(number.doubleValue()) && plain(number.doubleValue()).equals(cell));
  }

  private static Stream<String> padded(Object item) {
    return item instanceof Double real && Double.isFinite(real)
        ? IntStream.rangeClosed(0, TRAILING_ZEROS_MAX)
            .mapToObj(zeros -> plain(real) + "0".repeat(zeros))
            .flatMap(text -> Stream.of(text, text.replace('.', ',')))
        : Stream.empty();
  }

  private static String plain(double real) {
    return BigDecimal.valueOf(real).toPlainString();
  }

  private static Stream<?> items(@Nullable Object prop) {
    return prop instanceof List<?> list ? list.stream() : Stream.ofNullable(prop);
  }
}
